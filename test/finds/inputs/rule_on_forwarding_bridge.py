#!/usr/bin/env python3
"""The printed table has the family inet, whose hooks do not see the frames that a bridge forwards. Library: inputs.

The edge captures a bridge's uplink port, as the manual says. An NTP reflection hits a guest behind the bridge. --control routes to the guest instead.
The table must drop the flood, or warn of bridges. --drop accepts no warning, and --netfilter follows it; that needs br_netfilter.
"""
import random
from testbed import *


def build_frame(source_port, port, frame_bytes):
    frame = bytearray(build_udp_frame(port, frame_bytes, f"{random.randrange(11, 99)}.{random.randrange(256)}.{random.randrange(256)}.9", "10.1.1.2"))
    total = sum(struct.unpack(">10H", frame[14:34]))
    frame[:6], frame[34:36] = bytes.fromhex("020000000001" if IS_CONTROL else "020000000102"), struct.pack(">H", source_port)
    frame[24:26] = struct.pack(">H", ~((total & 0xFFFF) + (total >> 16)) & 0xFFFF)
    return bytes(frame)


def run_test(testbed):
    testbed.start_cluster()
    testbed.create_link(0), testbed.create_link(1)
    if IS_CONTROL:
        run_shell("sysctl -qw net.ipv4.ip_forward=1 net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.wire0.rp_filter=0")
    else:
        run_shell("ip link add bridge0 up type bridge && ip link set wire0 master bridge0 && ip link set wire1 master bridge0")
        print(run_shell("sysctl net.bridge.bridge-nf-call-iptables || echo no br_netfilter; sysctl -qw net.bridge.bridge-nf-call-iptables=%d || true" % ("--netfilter" in sys.argv)))
    testbed.start_edge("edge", "--interface", "wire0")
    sender, state = testbed.open_peer_packet_socket(), {"is_running": True, "is_flooding": False}
    clients = [build_frame(random.randrange(1024, 65535), 443, random.randrange(80, 1200)) for _ in range(2000)]
    flood = [build_frame(123, random.randrange(1024, 65535), 482) for _ in range(2000)]

    def send_traffic():
        while state["is_running"]:
            for frame in random.sample(clients, 20) + random.sample(flood, 128 * state["is_flooding"]):
                sender.send(frame)
            time.sleep(0.01)

    thread = start_thread(send_traffic)
    pathlib.Path("alerts.yaml").write_text("rules: [{name: Flood, dimension: dst_addr, above: 5000, unit: packets/s}]\n")
    testbed.run_client("alerts", "set", "alerts.yaml")
    sleep_until(get_current_epoch() + 4)
    state["is_flooding"] = True
    sleep_until(get_current_epoch() + 2, 6)
    alerts = json.loads(testbed.run_client("alerts", "list", "--format", "json").stdout)["alerts"]
    state["is_running"] = False
    thread.join()
    rule_set = testbed.run_client("alerts", "show", alerts[0]["id"], "--format", "nftables", "--unproved").stdout
    print(rule_set)

    def measure_delivered():
        count_received = lambda: json.loads(testbed.run_on_peer("ip -j -s link show peer1"))[0]["stats64"]["rx"]["packets"]
        before = count_received()
        for frame in flood:
            sender.send(frame)
        time.sleep(0.2)
        return count_received() - before

    if "drop" not in rule_set or (unfiltered := measure_delivered()) < len(flood):
        raise SetupError("there is no rule, or the flood does not reach the guest")
    pathlib.Path("mitigation.nft").write_text(rule_set)
    run_shell("nft -f mitigation.nft")
    filtered = measure_delivered()
    print(f"delivered without the rule: {unfiltered}, with it: {filtered}")
    return filtered > 0.05 * unfiltered and ("bridge" not in rule_set or "--drop" in sys.argv or "--netfilter" in sys.argv or IS_CONTROL)


run_scenario(run_test)
