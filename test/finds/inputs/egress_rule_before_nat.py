#!/usr/bin/env python3
"""The printed nftables rule of an egress flood tests the wire's address and port at postrouting -450, before NAT has written them.

A UDP service listens on 10.9.0.1:5353, and DNAT publishes it as 10.1.0.1:53, as a container's published port is. It answers 2,000 clients,
and then floods one prefix, as an abused name server does. In the control, it listens on 10.1.0.1:53 itself.
"""
import random
from testbed import *


def build_request(client):
    ip_header = struct.pack(">BBHHHBBH", 0x45, 0, 60, 1, 0, 64, 17, 0) + socket.inet_aton(client[0]) + socket.inet_aton("10.1.0.1")
    total = sum(struct.unpack(">10H", ip_header))
    total = (total & 0xFFFF) + (total >> 16)
    checksum = struct.pack(">H", ~((total & 0xFFFF) + (total >> 16)) & 0xFFFF)
    return bytes.fromhex("0200000000010200000000020800") + ip_header[:10] + checksum + ip_header[12:] + struct.pack(">HHHH", client[1], 53, 40, 0) + bytes(32)


def count_wire_packets():
    return json.loads(run_shell("ip -j -s link show wire0"))[0]["stats64"]["tx"]["packets"]


def run_test(testbed):
    testbed.start_cluster()
    testbed.create_link()
    run_shell("ip route add default via 10.1.0.2 && ip address add 10.9.0.1/32 dev lo")
    if not IS_CONTROL:
        run_shell("nft 'add table ip publish; add chain ip publish translate { type nat hook prerouting priority dstnat; }; add rule ip publish translate udp dport 53 dnat to 10.9.0.1:5353'")
    testbed.start_edge("edge", "--interface", "wire0", "--direction", "both")
    service, requester = socket.socket(type=socket.SOCK_DGRAM), testbed.open_peer_packet_socket()
    service.bind(("10.1.0.1", 53) if IS_CONTROL else ("10.9.0.1", 5353))
    service.settimeout(2)
    groups = {"clients": [(f"{random.randrange(11, 99)}.{random.randrange(256)}.{random.randrange(256)}.9", random.randrange(1024, 65535)) for _ in range(2000)],
              "flood": [("198.51.100.7", port) for port in random.sample(range(1024, 65535), 1000)]}
    state = {"is_running": True, "is_flooding": False}

    def exchange_datagrams(client):
        requester.send(build_request(client))
        with contextlib.suppress(PermissionError):  # A drop at postrouting gives EPERM.
            service.sendto(bytes(random.randrange(60, 900)), service.recvfrom(100)[1])

    def send_traffic():
        while state["is_running"]:
            for client in random.sample(groups["clients"], 20) + random.sample(groups["flood"], 120 * state["is_flooding"]):
                exchange_datagrams(client)
            time.sleep(0.01)

    thread = start_thread(send_traffic)
    pathlib.Path("alerts.yaml").write_text("rules: [{name: Flood, dimension: dst_addr, direction: egress, above: 3500, unit: packets/s}]\n")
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

    def measure_sent_packets(clients):
        before = count_wire_packets()
        for client in clients:
            exchange_datagrams(client)
        return count_wire_packets() - before

    unfiltered = {name: measure_sent_packets(clients) for name, clients in groups.items()}
    pathlib.Path("mitigation.nft").write_text(rule_set)
    run_shell("nft -f mitigation.nft")
    shares = {name: 1 - measure_sent_packets(clients) / unfiltered[name] for name, clients in groups.items()}
    print("packets without the rule:", unfiltered, "dropped shares:", shares)
    return "drop" in run_shell("nft list ruleset") and (shares["flood"] < 0.9 or shares["clients"] > 0.05)


run_scenario(run_test)
