#!/usr/bin/env python3
"""The printed nftables rule of an egress flood tests the lengths and fragment offsets of the wire at postrouting, before the kernel splits the packet.

A real UDP service on port 53 sends replies of 60 to 900 bytes. The flood is replies of 4,000 bytes, which the kernel fragments.
--gso: the flood is UDP GSO buffers of ten segments of 1,350 bytes, as a QUIC server sends.
--one-victim: the flood goes to one address. --control: the flood is single datagrams of 1,350 bytes.
It passes if the rule drops the flood, or if nothing is loaded and the output says why.
The control loads the table even if it is a comment, and passes only if that drops the flood.
"""
import random
import re
from testbed import *

IS_GSO, HAS_ONE_VICTIM = "--gso" in sys.argv, "--one-victim" in sys.argv


def draw_client():
    return f"{random.randrange(11, 99)}.{random.randrange(256)}.{random.randrange(256)}.9", random.randrange(1024, 65535)


def count_wire_packets():
    return json.loads(run_shell("ip -j -s link show wire0"))[0]["stats64"]["tx"]["packets"]


def run(testbed):
    testbed.start_cluster()
    testbed.create_link()
    run_shell("ip route add default via 10.1.0.2")
    testbed.start_edge("edge", yaml_text="capture: {interface: wire0, direction: both}\n")
    service = socket.socket(type=socket.SOCK_DGRAM)
    service.bind(("10.1.0.1", 53))
    state = {"is_normal": True, "is_flooding": False}

    def send(payload_bytes, client, ancillary=()):
        with contextlib.suppress(PermissionError):  # A drop at postrouting gives EPERM.
            service.sendmsg([bytes(payload_bytes)], ancillary, 0, client)

    def send_normal():
        send(random.randrange(60, 900), draw_client())

    def send_flood():
        client = ("198.51.100.7", random.randrange(1024, 65535)) if HAS_ONE_VICTIM else draw_client()
        if IS_CONTROL:
            for _ in range(3):
                send(1350, client)
        elif IS_GSO:
            send(13500, client, [(socket.IPPROTO_UDP, UDP_SEGMENT, struct.pack("H", 1350))])
        else:
            send(4000, client)

    def send_traffic():
        while state["is_normal"]:
            for _ in range(20):
                send_normal()
            for _ in range((12 if IS_GSO and not IS_CONTROL else 40) * state["is_flooding"]):
                send_flood()
            time.sleep(0.01)

    sender = start_thread(send_traffic)
    pathlib.Path("alerts.yaml").write_text(json.dumps({"alertmanagers": [], "rules": [
        {"name": "Flood", "dimension": "dst_addr", "direction": "egress", "above": 4000, "unit": "packets/s"}]}))
    if (result := testbed.run_client("alerts", "set", "alerts.yaml")).returncode != 0:
        raise SetupError(result.stderr)
    sleep_until(get_current_epoch() + 4)
    state["is_flooding"] = True
    sleep_until(get_current_epoch() + 2, 6)
    alerts = json.loads(testbed.run_client("alerts", "list", "--format", "json").stdout)["alerts"]
    state["is_normal"] = False
    sender.join()
    if not alerts or not alerts[0].get("evidence"):
        raise SetupError(f"no alert has evidence: {alerts}")
    rule_set = testbed.run_client("alerts", "show", alerts[0]["id"], "--format", "nftables", "--unproved").stdout
    print(rule_set)
    if alerts[0]["evidence"]["signature"]["verdict"] not in ("attack", "unproved"):
        raise SetupError("the verdict is not attack")

    def measure_sent_packets(send_packet):
        before = count_wire_packets()
        for _ in range(1000):
            send_packet()
        return count_wire_packets() - before

    senders = {"flood": send_flood, "normal": send_normal}
    unfiltered = {name: measure_sent_packets(function) for name, function in senders.items()}
    if IS_CONTROL:
        rule_set = re.sub(r"(?m)^# (?=table |\t|})", "", rule_set)
    pathlib.Path("mitigation.nft").write_text(rule_set)
    run_shell("nft -f mitigation.nft")
    shares = {name: 1 - measure_sent_packets(function) / unfiltered[name] for name, function in senders.items()}
    print("dropped shares:", shares)
    if not IS_CONTROL and "No nftables rule is known to match" in rule_set:
        return "drop" in run_shell("nft list ruleset")
    return shares["flood"] < 0.9 or shares["normal"] > 0.05


run_scenario(run)
