"""The container of test/finds/inputs/systemd_shutdown.py, with a service that sends 20 packets/s from boot."""
from testbed import *

# That script runs its scenario on import, so only its definitions are executed.
exec(pathlib.Path(os.environ["CHECKOUT"], "test/finds/inputs/systemd_shutdown.py").read_text().removesuffix("run_scenario(run_test)\n"))
TRAFFIC_SOURCE = """
import socket, time
sender = socket.socket(type=socket.SOCK_DGRAM)
sender.bind(("", 443))
while True:
    sender.sendto(bytes(100), ("10.1.0.2", 40000))
    time.sleep(0.05)
"""


class Container:
    def __init__(self, testbed):
        self.testbed = testbed
        testbed.start_cluster()
        testbed.create_link()
        testbed.create_link(1)
        testbed.start_edge("idle", "--interface", "wire1", "--direction", "both")
        if (result := testbed.run_client("fleet", "token", "create", "hosts", "--region", "test", "--count", 9, "--expires-in", "1h")).returncode != 0:
            raise SetupError(result.stderr)
        build_root()
        write_file("root/etc/sender.py", TRAFFIC_SOURCE)
        write_file("units/traffic.service", "[Service]\nExecStart=/usr/bin/python3 /etc/sender.py\n")
        self.config = pathlib.Path("root/etc/sketchmon/edge.yaml")

    def create_package_directory(self):
        """Create the directory as postinst does."""
        run_shell("install -d -m 1771 root/var/lib/sketchmon")

    def __enter__(self):
        self.cgroup = tempfile.mkdtemp(prefix="sketchmon-test-", dir=run_shell("findmnt --noheadings --first-only --types cgroup2 --output TARGET").strip())
        os.chmod(self.cgroup, 0o755)
        self.process = self.testbed.start_process("container", "sh", "-c", f"echo $$ >{self.cgroup}/cgroup.procs && exec unshare --pid --mount --uts --ipc --cgroup --kill-child sh boot.sh")
        return self

    def __exit__(self, *_):
        pathlib.Path(self.cgroup, "cgroup.kill").write_text("1")
        while "populated 1" in pathlib.Path(self.cgroup, "cgroup.events").read_text():
            time.sleep(0.1)
        run_shell(f"find {self.cgroup} -depth -type d -delete")
        subprocess.run("journalctl --directory root/var/log/journal --no-pager | grep -i sketchmon | tail -n 14 | cut -c1-330", shell=True)

    def run_command(self, command):
        process_id = pathlib.Path(f"/proc/{self.process.pid}/task/{self.process.pid}/children").read_text().strip()
        return run_shell(f"nsenter --target {process_id} --all {command}")

    def power_off(self):
        self.run_command("systemctl --no-block start poweroff.target")
        self.process.wait(120)

    def list_edges(self):
        return [edge["name"] for edge in json.loads(self.testbed.run_client("fleet", "list", "--format", "json").stdout)]

    def fetch_count(self, epoch):
        sleep_until(epoch + 1, 3.5)
        result = self.testbed.run_client("count", 443, "--dimension", "dst_port", "--direction", "egress", "--epoch", epoch, "--format", "json")
        answer = json.loads(result.stdout) if result.stdout else None
        print(epoch % 1000, describe_answer(answer), result.stderr.strip())
        return answer

    def is_host_hidden(self):
        """Return whether a whole epoch with about 200 packets of the host is complete and short."""
        epoch = get_current_epoch() + 2
        sleep_until(epoch)
        if self.run_command("systemctl is-active traffic").strip() != "active":
            raise SetupError("traffic.service is not active")
        answer = self.fetch_count(epoch)
        print("the edges are", self.list_edges())
        print(self.run_command("sh -c 'ls -ld /var/lib/sketchmon /var/lib/sketchmon/edge; systemctl is-active sketchmon-edge; true'"))
        if answer is None:
            raise SetupError("the query was refused")
        return not answer["partial"] and answer["total"] < 100
