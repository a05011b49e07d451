#!/usr/bin/env python3
"""Loads the printed rules of several floods into nftables, sends the floods' frames through them, and has ExaBGP parse and encode the Flowspec form.

One sFlow edge counts the floods, each of which has a victim of its own.
"""
from harness import *

SCTP, GRE, ICMPV6 = 132, 47, 58


def draw_source(victim):
    return f"2001:db8:{random.randrange(1, 60000):x}::{random.randrange(1, 60000):x}" if ":" in victim else draw_client_address()


def build_fragments(victim, source_port):
    source = draw_source(victim)
    datagram = struct.pack(">HHHH", source_port, random.randrange(1024, 65535), 3000, 0).ljust(3000, b"\0")
    packets = []
    for offset in (0, 1232, 2464):
        part, has_more = datagram[offset:offset + 1232], offset < 2464
        if ":" in victim:
            packets.append(build_ip_packet(source, victim, 44, struct.pack(">BBHI", UDP, 0, offset | has_more, 7) + part))
        else:
            header = bytearray(build_ip_packet(source, victim, UDP, part)[:20])
            header[6:8], header[10:12] = struct.pack(">H", offset // 8 | has_more << 13), bytes(2)
            header[10:12] = struct.pack(">H", compute_checksum(bytes(header)))
            packets.append(bytes(header) + part)
    return packets


def draw_port():
    return random.randrange(1024, 65535)


FLOODS = {
    "198.18.0.1": lambda victim: build_fragments(victim, 53),
    "2001:db8:ffff::2": lambda victim: build_fragments(victim, 389),
    "198.18.0.3": lambda victim: [build_packet(draw_source(victim), victim, SCTP, draw_port(), 3868, 100)],
    "2001:db8:ffff::4": lambda victim: [build_ip_packet(draw_source(victim), victim, ICMPV6, b"\x80" + bytes(63))],
    "198.18.0.5": lambda victim: [build_packet(draw_source(victim), victim, TCP, draw_port(), 443, 40, random.choice([0, 0xC2, 0x29]))],
    "2001:db8:ffff::6": lambda victim: [build_packet(draw_source(victim), victim, TCP, draw_port(), 443, 60, SYN)],
    "198.18.0.7": lambda victim: [build_ip_packet(draw_source(victim), victim, GRE, bytes(200))],
    "2001:db8:ffff::8": lambda victim: [build_ip_packet(draw_source(victim), victim, 60, bytes([UDP, 0, 1, 4, 0, 0, 0, 0]) + struct.pack(">HHHH", 123, draw_port(), 448, 0) + bytes(440))],
    "2001:db8:ffff::9": lambda victim: [build_ip_packet(draw_source(victim), victim, 51, bytes([UDP, 2]) + bytes(14) + struct.pack(">HHHH", 123, draw_port(), 448, 0) + bytes(440))],
    "2001:db8:ffff::a": lambda victim: [build_ip_packet(draw_source(victim), victim, 59, bytes(100))],
    "2001:db8:ffff::b": lambda victim: [build_ip_packet(draw_source(victim), victim, 50, bytes(100))],
    "198.18.0.12": lambda victim: [build_ip_packet(draw_source(victim), victim, 0, bytes(100))],
}


# The control leaves out the flood behind an IPv6 authentication header.
FLOODS = {victim: build for victim, build in FLOODS.items() if not (IS_CONTROL and victim.endswith("::9"))}


def run_shell(command, text=None):
    return subprocess.run(command, shell=True, check=True, input=text, capture_output=True, text=True).stdout


def measure_passed_count(sender, frames):
    def read_counter():
        return sum(part["counter"]["packets"] for item in json.loads(run_shell("nft -j list table inet probe"))["nftables"] if "rule" in item for part in item["rule"]["expr"] if "counter" in part)
    before = read_counter()
    for frame in frames:
        sender.send(frame)
    time.sleep(0.2)
    return read_counter() - before


def run(cluster):
    cluster.start_coordinators("a")
    exporter = cluster.start_edge("fra-001", sampling_rate=50)
    groups = {}
    for victim, build_flood in FLOODS.items():
        clients = [build_frame(build_packet(draw_source(victim), victim, TCP, draw_port(), 443, random.randrange(100, 1400), random.choice([ACK, ACK | PSH]))) for _ in range(300)]
        groups[victim] = {"clients": clients, "flood": [build_frame(packet) for _ in range(300) for packet in build_flood(victim)]}
        exporter.add_flow(clients, 3000)
    cluster.set_alerts([], [{"name": "Flood", "dimension": "dst_addr", "above": 9000, "unit": "packets/s"}])
    cluster.wait_for_complete_epoch()
    sleep_until(find_next_boundary() + 20)
    for victim in FLOODS:
        exporter.add_flow(groups[victim]["flood"], 15000)
    time.sleep(28)
    alerts = {victim: wait_for_epoch_signature(cluster, victim) for victim in FLOODS}
    exporter.flows = []
    run_shell("ip link add outside type veth peer name inside address 02:00:00:00:00:02 && sysctl -w net.ipv6.conf.outside.disable_ipv6=1 && ip link set outside up && ip link set inside up")
    run_shell("nft 'add table inet probe; add chain inet probe passed { type filter hook prerouting priority -440; }; add rule inet probe passed iifname inside counter drop'")
    sender, has_bug = socket.socket(socket.AF_PACKET, socket.SOCK_RAW), False
    sender.bind(("outside", 0))
    time.sleep(3)
    for victim, alert in alerts.items():
        rule_set, flow = (cluster.run_client("alerts", "show", alert["id"], "--format", form, "--unproved", check=True).stdout for form in ("nftables", "flowspec"))
        print(rule_set.splitlines()[0], *(line for line in rule_set.splitlines() if "drop" in line[-5:]), sep="\n")
        if alert["evidence"]["signature"]["verdict"] not in ("attack", "unproved"):
            continue
        unfiltered = {name: measure_passed_count(sender, frames) for name, frames in groups[victim].items()}
        run_shell("nft -f -", rule_set)
        shares = {name: round(1 - measure_passed_count(sender, frames) / max(unfiltered[name], 1), 3) for name, frames in groups[victim].items()}
        print("  packets without the rule:", unfiltered, "dropped shares:", shares)
        has_bug |= shares["flood"] < 0.9 or shares["clients"] > 0.05
        path = cluster.directory / "exabgp.conf"
        path.write_text("neighbor 127.0.0.2 {\nrouter-id 127.0.0.1;\nlocal-address 127.0.0.1;\nlocal-as 1;\npeer-as 1;\nfamily {\nipv4 flow;\nipv6 flow;\n}\n" + flow + "}\n")
        result = subprocess.run(["exabgp", "--test", path], capture_output=True, text=True, timeout=60, stdin=subprocess.DEVNULL, env={**os.environ, "exabgp_api_cli": "false", "exabgp_log_all": "true", "exabgp_log_level": "DEBUG", "exabgp_log_destination": "stdout"})
        print("  exabgp exit code", result.returncode, *sorted({line.split("|")[-1] for line in result.stdout.splitlines() if "recoded route" in line or "recoded hex" in line}), sep="\n   ")
        has_bug |= result.returncode != 0
    return has_bug


run_scenario(run)
