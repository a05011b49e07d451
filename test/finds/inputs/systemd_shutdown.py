"""systemd runs the packaged units as process 1 of a container, and shuts down (K42). Library: inputs.

A service that the edge is ordered before sends packets while it stops. They must be counted, and the edge must then have left.
--stopped stops the edge first, so that the leave unit acts. --restart first restarts the edge, which must not leave then.
With --stopped, the service's epochs must be partial. --reboot reboots, and expects a new edge after the next boot. --control only stops the edge, which must stay enrolled.
The container has the testbed's network namespace, and an overlay of /usr. It needs systemd, overlayfs and a cgroup2 mount.
"""
import shutil

from testbed import *

PACKET_COUNT, SENDING_SECONDS = 600, 12
SENDER_SOURCE = f"""
import socket, time
sender = socket.socket(type=socket.SOCK_DGRAM)
sender.bind(("", 443))
for _ in range({PACKET_COUNT}):
    sender.sendto(bytes(100), ("10.1.0.2", 40000))
    time.sleep({SENDING_SECONDS / PACKET_COUNT})
"""
BOOT_SCRIPT = """set -e
mount --bind root root
cd root
mount -t overlay overlay -o lowerdir="$PWD/../additions:/usr" usr
mount --bind ../units usr/lib/systemd/system
mount -t tmpfs tmpfs usr/lib/systemd/system-generators
mount -t proc proc proc
mount --bind -o ro proc/sys proc/sys
mount -t sysfs -o ro sysfs sys
mount -t cgroup2 cgroup2 sys/fs/cgroup
mount -t bpf bpf sys/fs/bpf
mount -t tmpfs -o mode=755 tmpfs run
mount -t tmpfs -o mode=755 tmpfs dev
cp -a /dev/null /dev/zero /dev/full /dev/random /dev/urandom /dev/tty dev
mkdir dev/pts dev/shm
mount -t devpts -o newinstance,ptmxmode=666 devpts dev/pts
ln -s pts/ptmx dev/ptmx
pivot_root . mnt
umount -l /mnt
exec setpriv --bounding-set -sys_boot,-sys_module,-sys_time,-sys_rawio env -i container=test /lib/systemd/systemd --unit multi-user.target
"""


def write_file(path, text):
    pathlib.Path(path).parent.mkdir(parents=True, exist_ok=True)
    pathlib.Path(path).write_text(text)


def build_root():
    """Of the machine's units, only the targets, the journal and those that end a shutdown are included."""
    checkout = os.environ["CHECKOUT"]
    run_shell("mkdir -p units/multi-user.target.wants additions/bin root/usr root/proc root/sys root/dev root/run root/mnt root/etc/sketchmon root/var/lib root/var/log/journal && "
              "mkdir -m 1777 root/tmp root/var/tmp && for name in bin sbin lib lib64; do ln -s usr/$name root/$name; done && "
              f"cp {shutil.which(BINARY)} additions/bin/sketchmon && cp {checkout}/deploy/systemd/* units && cp join-token.yaml root/etc/sketchmon && "
              "cp -L /lib/systemd/system/*.target /lib/systemd/system/systemd-poweroff.service /lib/systemd/system/systemd-reboot.service /lib/systemd/system/systemd-journald.s* /lib/systemd/system/systemd-journal-flush.service units && "
              "ln -s ../sketchmon-edge.service ../traffic.service ../systemd-journal-flush.service units/multi-user.target.wants")
    write_file("root/etc/machine-id", "1" * 32 + "\n")
    write_file("root/etc/os-release", "ID=test\n")
    write_file("root/etc/passwd", "root:x:0:0::/:/bin/sh\nsketchmon-edge:x:990:990::/var/lib/sketchmon/edge:/bin/false\n")
    write_file("root/etc/group", "root:x:0:\nsketchmon-edge:x:990:\n")
    write_file("root/etc/systemd/journald.conf", "[Journal]\nStorage=persistent\nReadKMsg=no\nAudit=no\n")
    write_file("root/etc/systemd/system/sketchmon-edge.service.d/traffic.conf", "[Unit]\nBefore=traffic.service\n")
    write_file("root/etc/sender.py", SENDER_SOURCE)
    write_file("units/traffic.service", "[Service]\nExecStart=/bin/sleep infinity\nExecStop=/usr/bin/python3 /etc/sender.py\n")
    write_file("root/etc/sketchmon/edge.yaml", "data_directory: /var/lib/sketchmon/edge\ncapture: {interface: wire0, direction: both}\n"
               "join: {token_file: /etc/sketchmon/join-token.yaml, no_earlier_traffic: true, leave_file: /run/sketchmon-host-stopping}\n")
    write_file("boot.sh", BOOT_SCRIPT)


def check_shutdown(testbed, cgroup):
    def list_edges():
        return [edge["name"] for edge in json.loads(testbed.run_client("fleet", "list", "--format", "json").stdout)]

    def run_systemctl(arguments):
        process_id = pathlib.Path(f"/proc/{container.pid}/task/{container.pid}/children").read_text().strip()
        return run_shell(f"nsenter --target {process_id} --all systemctl {arguments}")

    def boot_container():
        process = testbed.start_process("container", "sh", "-c", f"echo $$ >{cgroup}/cgroup.procs && exec unshare --pid --mount --uts --ipc --cgroup --kill-child sh boot.sh")
        sleep_until(get_current_epoch() + 3, 1)
        if process.poll() is not None or len(list_edges()) != 1:
            raise SetupError(f"the container's exit code is {process.poll()}, and the edges are {list_edges()}")
        return process

    container = boot_container()
    first_edges, first_epoch = list_edges(), get_current_epoch()
    if IS_CONTROL or "--stopped" in sys.argv or "--restart" in sys.argv:
        run_systemctl(("restart" if "--restart" in sys.argv else "stop") + " sketchmon-edge")
        sleep_until(first_epoch + 2, 1)
        print("after the command for the service alone, the edges are", list_edges())
        if IS_CONTROL or list_edges() != first_edges:
            return list_edges() != first_edges
    start_time = time.time()
    run_systemctl("--no-block start " + ("reboot.target" if "--reboot" in sys.argv else "poweroff.target"))
    container.wait(120)
    last_epoch = get_current_epoch()
    print(f"the shutdown took {time.time() - start_time:.1f} s")
    sleep_until(last_epoch + 3, 4)
    is_bug, counted = bool(list_edges()), 0
    print("the edges are", list_edges())
    for epoch in range(first_epoch, last_epoch + 3):
        result = testbed.run_client("count", 443, "--dimension", "dst_port", "--direction", "egress", "--epoch", epoch, "--format", "json")
        answer = json.loads(result.stdout) if result.stdout else None
        print(epoch - first_epoch, describe_answer(answer), result.stderr.strip())
        if answer:
            counted += answer["total"]
        if epoch * EPOCH_SECONDS < start_time + SENDING_SECONDS:
            is_bug |= answer is None or answer["partial"] != ("--stopped" in sys.argv)
        elif epoch > last_epoch:
            is_bug |= "no edge was enrolled" not in result.stderr
    if "--reboot" in sys.argv:
        boot_container()
        print("after the next boot, the edges are", list_edges())
        is_bug |= list_edges() == first_edges
    return is_bug or counted != (0 if "--stopped" in sys.argv else PACKET_COUNT)


def run_test(testbed):
    testbed.start_cluster()
    testbed.create_link()
    if (result := testbed.run_client("fleet", "token", "create", "hosts", "--region", "test", "--count", 9, "--expires-in", "1h")).returncode != 0:
        raise SetupError(result.stderr)
    build_root()
    cgroup = tempfile.mkdtemp(prefix="sketchmon-test-", dir=run_shell("findmnt --noheadings --first-only --types cgroup2 --output TARGET").strip())
    os.chmod(cgroup, 0o755)
    try:
        return check_shutdown(testbed, cgroup)
    finally:
        pathlib.Path(cgroup, "cgroup.kill").write_text("1")
        while "populated 1" in pathlib.Path(cgroup, "cgroup.events").read_text():
            time.sleep(0.1)
        run_shell(f"find {cgroup} -depth -type d -delete")
        subprocess.run("journalctl --directory root/var/log/journal --output short-precise --no-pager >journal.log", shell=True)


run_scenario(run_test)
