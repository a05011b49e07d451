"""An autoscaled host with live capture on a veth pair. It sends to dst_port 2000. Library: test/finds/operator."""
from operator_cluster import *

FRAME = (b"\xff" * 6 + b"\x02" + bytes(5) + b"\x08\x00" + struct.pack(">BBHHHBBH4B4B", 0x45, 0, 46, 1, 0, 64, 17, 0, 10, 9, 0, 1, 172, 16, 9, 9)
         + struct.pack(">HHHH", 40000, 2000, 26, 0) + bytes(18))


class CaptureHost:
    def __init__(self, cluster, name="host"):
        self.cluster, self.name = cluster, name
        subprocess.run(f"sysctl -qw net.ipv6.conf.default.disable_ipv6=1 && ip link add {name} type veth peer name {name}-peer && ip link set {name} up && ip link set {name}-peer up", shell=True, check=True)
        (cluster.directory / f"{name}.yaml").write_text(
            f"data_directory: data-{name}\njoin: {{token_file: join-token.yaml, name: {name}, no_earlier_traffic: true, leave_file: stopping-{name}}}\ncapture: {{interface: {name}}}\n")
        self.sender = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
        self.sender.bind((f"{name}-peer", 0))

    def start_edge(self, binary=None):
        (self.cluster.directory / f"stopping-{self.name}").unlink(missing_ok=True)
        self.cluster.start_process(self.name, "edge", "--config", f"{self.name}.yaml", binary=binary)
        time.sleep(7)
        if self.cluster.processes[self.name].poll() is not None:
            raise SetupError(f"edge {self.name} has exited")

    def send_packets(self, packet_count):
        for _ in range(packet_count):
            self.sender.send(FRAME)
            time.sleep(0.002)

    def shut_down(self):
        (self.cluster.directory / f"stopping-{self.name}").touch()
        self.cluster.stop_process(self.name)


def create_join_token(cluster, region):
    cluster.run_client("fleet", "token", "create", "autoscaling", "--region", region, "--count", 10, "--expires-in", "24h", "--peak-packet-rate", 1000)


def count_host_packets(cluster, first_epoch, end_epoch, *flags):
    return cluster.fetch_json("count", "-d", "dst_port", 2000, "--start", format_time(first_epoch), "--end", format_time(end_epoch), *flags)
