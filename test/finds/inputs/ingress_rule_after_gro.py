#!/usr/bin/env python3
"""The printed nftables rule of an ingress TCP flood tests the length of a segment, and nftables sees the buffers that GRO has merged.

Clients send 2,000 small packets a second to port 443. The flood is bursts of 16 in-sequence ACK segments of 1,400 bytes from one prefix.
The receiver has GRO on, as every NIC does by default. The control switches GRO off, and sends the same frames.
"""
import random
from testbed import *


def compute_checksum(data):
    total = sum(struct.unpack(f">{len(data) // 2}H", data))
    total = (total & 0xFFFF) + (total >> 16)
    return struct.pack(">H", ~((total & 0xFFFF) + (total >> 16)) & 0xFFFF)


def build_segment(source, source_port, index, payload_bytes, flags):
    addresses = socket.inet_aton(source) + socket.inet_aton("10.1.0.9")
    ip_header = struct.pack(">BBHHHBBH", 0x45, 0, 40 + payload_bytes, index, 0x4000, 64, 6, 0) + addresses
    segment = struct.pack(">HHIIBBHHH", source_port, 443, 1 + index * payload_bytes, 1, 0x50, flags, 1000, 0, 0) + bytes(payload_bytes)
    checksum = compute_checksum(addresses + struct.pack(">HH", 6, len(segment)) + segment)
    return bytes.fromhex("0200000000010200000000020800") + ip_header[:10] + compute_checksum(ip_header) + ip_header[12:] + segment[:16] + checksum + segment[18:]


def count_passed_bytes():
    listing = json.loads(run_shell("nft -j list table inet probe"))["nftables"]
    return sum(part["counter"]["bytes"] for item in listing if "rule" in item for part in item["rule"]["expr"] if "counter" in part)


def run_test(testbed):
    testbed.start_cluster()
    testbed.create_link()
    testbed.run_on_peer("ethtool -K peer0 tso off")
    # A veth polls for each frame. The timeout gives it the batches that a NIC's interrupt moderation does.
    run_shell(f"ethtool -K wire0 gro {'off' if IS_CONTROL else 'on'} && mount -t sysfs sysfs /mnt && echo 100000 >/mnt/class/net/wire0/gro_flush_timeout")
    run_shell("nft 'add table inet probe; add chain inet probe passed { type filter hook prerouting priority -440; }; add rule inet probe passed tcp dport 443 counter drop'")
    testbed.start_edge("edge", "--interface", "wire0")
    sender, state = testbed.open_peer_packet_socket(), {"is_running": True, "is_flooding": False}
    clients = [build_segment(f"{random.randrange(11, 99)}.{random.randrange(256)}.{random.randrange(256)}.9", random.randrange(1024, 65535), 0,
                             2 * random.randrange(10, 400), random.choice([0x10, 0x18])) for _ in range(3000)]
    bursts = [[build_segment(f"198.51.100.{host}", 20000 + 7 * host, index, 1400, 0x10) for index in range(16)] for host in range(1, 101)]

    def send_traffic():
        while state["is_running"]:
            for frame in random.sample(clients, 20) + sum(random.sample(bursts, 8 * state["is_flooding"]), []):
                sender.send(frame)
            time.sleep(0.01)

    thread = start_thread(send_traffic)
    pathlib.Path("alerts.yaml").write_text("rules: [{name: Flood, dimension: dst_addr, above: 5000, unit: packets/s}]\n")
    if (result := testbed.run_client("alerts", "set", "alerts.yaml")).returncode != 0:
        raise SetupError(result.stderr)
    sleep_until(get_current_epoch() + 4)
    state["is_flooding"] = True
    sleep_until(get_current_epoch() + 2, 6)
    alerts = json.loads(testbed.run_client("alerts", "list", "--format", "json").stdout)["alerts"]
    state["is_running"] = False
    thread.join()
    if not alerts or not alerts[0].get("evidence") or alerts[0]["evidence"]["signature"]["verdict"] not in ("attack", "unproved"):
        raise SetupError(f"no alert has the verdict attack: {alerts}")
    rule_set = testbed.run_client("alerts", "show", alerts[0]["id"], "--format", "nftables", "--unproved").stdout
    print(rule_set)

    def measure_passed_bytes(frames):
        before = count_passed_bytes()
        for frame in frames:
            sender.send(frame)
        time.sleep(0.2)
        return count_passed_bytes() - before

    groups = {"flood": sum(bursts, []), "clients": clients}
    unfiltered = {name: measure_passed_bytes(frames) for name, frames in groups.items()}
    pathlib.Path("mitigation.nft").write_text(rule_set)
    run_shell("nft -f mitigation.nft")
    shares = {name: 1 - measure_passed_bytes(frames) / unfiltered[name] for name, frames in groups.items()}
    print("bytes without the rule:", unfiltered, "dropped shares:", shares)
    return "drop" in run_shell("nft list ruleset").replace(run_shell("nft list table inet probe"), "") and (shares["flood"] < 0.9 or shares["clients"] > 0.05)


run_scenario(run_test)
