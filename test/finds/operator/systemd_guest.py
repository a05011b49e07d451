"""A Debian 12 guest under QEMU's software emulation, with the shipped package and systemd.

Environment: GUEST_DIRECTORY (the output of build_guest.sh), CHECKOUT (for deploy/), SKETCHMON (a static binary).
The guest has only tap devices of the caller's network namespace. Its traffic.service sends UDP datagrams to port 2000
through eth1. Each is answered by one to the guest's port 2000, and received_counts holds their true count for each epoch.
"""
import contextlib
from operator_cluster import *

HOST_ADDRESS, GUEST_ADDRESS = "10.77.0.1", "10.77.0.2"
GUEST_DIRECTORY = pathlib.Path(os.environ["GUEST_DIRECTORY"])
EDGE_CONFIG = """data_directory: /var/lib/sketchmon/edge
join:
  token_file: /etc/sketchmon/join-token.yaml
  no_earlier_traffic: true
  leave_file: /run/sketchmon-host-stopping
capture:
  interface: eth1
  direction: both
metrics:
  listen: 127.0.0.1:7699
"""
GUEST_FILES = {
    "etc/hostname": "guest\n",
    "etc/fstab": "",
    "etc/sketchmon/edge.yaml": EDGE_CONFIG,
    "etc/systemd/system/sketchmon-edge.service.d/traffic.conf": "[Unit]\nBefore=traffic.service\n",
    "etc/systemd/system/traffic.service": "[Service]\nExecStart=/bin/bash /usr/local/bin/traffic\n[Install]\nWantedBy=multi-user.target\n",
    "usr/local/bin/traffic": "exec 3>/dev/udp/10.78.0.1/2000 4<>/dev/udp/10.78.0.1/2000\nwhile :; do echo x >&3; read -t 0.1 <&4; done\n",
    "etc/systemd/system/guest-network.service": "[Unit]\nBefore=network-online.target time-sync.target\nWants=time-sync.target\n"
        "[Service]\nType=oneshot\nRemainAfterExit=yes\nExecStart=/bin/bash /usr/local/bin/guest-network\n[Install]\nWantedBy=multi-user.target\n",
    "usr/local/bin/guest-network": f"""modprobe virtio_net
ip address add {GUEST_ADDRESS}/24 dev eth0; ip link set eth0 up; ip address add 10.78.0.2/24 dev eth1; ip link set eth1 up
for attempt in 1 2 3; do date -s "$(cat </dev/tcp/{HOST_ADDRESS}/9000)"; done
""",
    "etc/systemd/system/shell.socket": "[Socket]\nListenStream=9001\nAccept=yes\n[Install]\nWantedBy=sockets.target\n",
    "etc/systemd/system/shell@.service": "[Service]\nExecStart=-/bin/bash\nStandardInput=socket\nStandardError=socket\n",
    "etc/systemd/journald.conf": "[Journal]\nStorage=volatile\nForwardToConsole=yes\nTTYPath=/dev/ttyS0\n",
}


def run_shell(command):
    subprocess.run(command, shell=True, check=True, stdout=subprocess.DEVNULL)


class Guest:
    def __init__(self, cluster):
        self.cluster, self.root, self.image = cluster, cluster.directory / "root", cluster.directory / "guest.img"
        self.received_counts = collections.Counter()
        run_shell("sysctl -qw net.ipv6.conf.default.disable_ipv6=1")
        for index in (0, 1):
            run_shell(f"ip tuntap add tap{index} mode tap && ip address add 10.{77 + index}.0.1/24 dev tap{index} && ip link set tap{index} up")
        cluster.format_group = lambda machines: ",".join(f"{name}={HOST_ADDRESS}:{cluster.get_port(name)}" for name in machines)
        threading.Thread(target=self.serve_time, daemon=True).start()
        threading.Thread(target=self.count_datagrams, daemon=True).start()

    def serve_time(self):
        server = socket.create_server((HOST_ADDRESS, 9000))
        while True:
            with server.accept()[0] as connection:
                connection.sendall(f"@{time.time() + 0.05:.3f}".encode())

    def count_datagrams(self):
        receiver = socket.socket(type=socket.SOCK_DGRAM)
        receiver.bind(("10.78.0.1", 2000))
        while receiver.recv(100):
            receiver.sendto(b"x", ("10.78.0.2", 2000))
            self.received_counts[get_epoch()] += 1

    def start_cluster(self):
        """Start one shard with an sFlow edge in the guest's region, and write join-token.yaml."""
        self.cluster.create_cluster(["abc"])
        self.cluster.start_members("abc")
        self.cluster.wait_for_members("abc")
        self.cluster.add_edge("e1", "r1")
        self.cluster.run_client("fleet", "token", "create", "autoscaling", "--region", "r1", "--count", 20, "--expires-in", "24h", "--peak-packet-rate", 1000)

    def build_image(self, extra_files=None, extra_command="true"):
        """Install the package as deploy/build-release lays it out, and configure the host as docs/autoscaling.md says."""
        deploy, package = pathlib.Path(os.environ["CHECKOUT"]) / "deploy", self.cluster.directory / "package"
        run_shell(f"""set -e; cp -a {GUEST_DIRECTORY}/root {self.root}
            install -D -m 755 {BINARY} {package}/usr/bin/sketchmon
            install -D -m 644 -t {package}/lib/systemd/system {deploy}/systemd/*
            install -D -m 644 -t {package}/etc/sketchmon {deploy}/debian/edge.yaml
            install -D -m 755 -t {package}/DEBIAN {deploy}/debian/postinst {deploy}/debian/prerm {deploy}/debian/postrm
            install -m 644 {deploy}/debian/conffiles {package}/DEBIAN
            sed 's/@VERSION@/1/; s/@ARCHITECTURE@/amd64/' {deploy}/debian/control >{package}/DEBIAN/control
            dpkg-deb -Znone --root-owner-group --build {package} {self.root}/tmp/sketchmon.deb
            chroot {self.root} dpkg -i /tmp/sketchmon.deb; rm -r {self.root}/tmp/sketchmon.deb {package}
            install -m 600 {self.cluster.directory}/join-token.yaml {self.root}/etc/sketchmon/""")
        for path, text in {**GUEST_FILES, **(extra_files or {})}.items():
            (self.root / path).parent.mkdir(parents=True, exist_ok=True)
            (self.root / path).write_text(text)
        run_shell(f"""set -e; systemctl --root {self.root} -q enable sketchmon-edge traffic guest-network shell.socket
            systemctl --root {self.root} -q mask serial-getty@ttyS0.service getty.target apt-daily.timer apt-daily-upgrade.timer
            chroot {self.root} sh -c '{extra_command}'
            mkfs.ext4 -q -d {self.root} {self.image} 400M; rm -r {self.root}""")

    def start_guest(self):
        devices = [part for index in (0, 1) for part in ("-netdev", f"tap,id=n{index},ifname=tap{index},script=no,downscript=no", "-device", f"virtio-net-pci,netdev=n{index},romfile=")]
        self.cluster.start_process("guest", "-accel", "tcg", "-cpu", "max", "-m", 1024, "-smp", 2, "-display", "none", "-vga", "none", "-monitor", "none", "-serial", "file:console.log",
                                   "-kernel", GUEST_DIRECTORY / "vmlinuz", "-append", "root=/dev/nvme0n1 rootwait rw console=ttyS0 quiet ipv6.disable=1 mitigations=off",
                                   "-drive", f"file={self.image},if=none,id=disk,format=raw", "-device", "nvme,drive=disk,serial=1", *devices, binary="qemu-system-x86_64")

    def run_command(self, command, timeout=100):
        with socket.create_connection((GUEST_ADDRESS, 9001), timeout) as connection:
            connection.sendall(f"{command}\nexit\n".encode())
            with contextlib.suppress(ConnectionResetError):  # A shutdown ends the shell.
                return connection.makefile().read().strip()

    def wait_for_traffic(self):
        """Return the first epoch in which a further datagram arrives."""
        count = self.received_counts.total()
        wait_until(lambda: self.received_counts.total() > count, 200, "traffic.service sends a datagram")
        return get_epoch()

    def power_off(self):
        self.run_command("systemctl --no-block poweroff")
        self.cluster.processes["guest"].wait(400)

    def print_console(self, pattern="sketchmon|traffic", line_count=40):
        lines = [line[:260] for line in (self.cluster.directory / "console.log").read_text(errors="replace").splitlines() if re.search(pattern, line)]
        print(*lines[-line_count:], sep="\n", flush=True)

    def check_epochs(self, first_epoch, end_epoch):
        """Return the verdict of each epoch. A datagram near a boundary may be in either epoch, so 8 packets are tolerated."""
        verdicts = {}
        for epoch in range(first_epoch, end_epoch):
            answer = self.cluster.fetch_json("count", "-d", "dst_port", 2000, "--start", format_time(epoch), "--end", format_time(epoch + 1))
            expected = self.received_counts[epoch]
            verdicts[epoch] = "refused" if not answer else "partial" if answer["partial"] else "SHORT" if answer["results"][0]["upper"] < expected - 8 else "complete"
            log_step(epoch % 1000, verdicts[epoch], "expected", expected, describe_answer(answer))
        return verdicts
