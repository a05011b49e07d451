#!/usr/bin/env python3
"""A flood that one rule separates from all earlier traffic gets no rule, and a verdict that denies that one exists.

--ports (default): UDP from six source ports, with 55, 25, 5, 5, 5 and 5% of the flood, on a QUIC service. Its control has equal shares.
--flags: TCP of 1,420 to 1,500 bytes with five sets of flags, on a service whose packets have under 1,400. Its control has two sets.
"""
from harness import *
from nftables_check import measure_drops

VICTIM, URG, FIN = "198.18.7.9", 0x20, 0x01


def draw_packet(is_flood):
    client, port = draw_client_address(), random.randrange(32768, 61000)
    if "--flags" in sys.argv:
        flood_flags = [ACK, ACK | PSH] + [ACK | URG, ACK | FIN, ACK | PSH | URG] * (not IS_CONTROL)
        normal = random.choices([(60, SYN), (52, ACK), (52, ACK | FIN), (random.randrange(100, 1400), ACK | PSH)], [5, 55, 4, 36])[0]
        return build_packet(client, VICTIM, TCP, port, 443, *((random.randrange(1420, 1500), random.choice(flood_flags)) if is_flood else normal))
    if is_flood:
        port = random.choices(range(7001, 7007), [1] * 6 if IS_CONTROL else [55, 25, 5, 5, 5, 5])[0]
    return build_packet(client, VICTIM, UDP, port, 443, random.choice([1278, 1378, random.randrange(60, 1300)]))


def run(cluster):
    cluster.start_coordinators("a")
    exporter = cluster.start_edge("fra-001", sampling_rate=20)
    groups = {name: [build_frame(draw_packet(name == "flood")) for _ in range(10000)] for name in ("normal", "flood")}
    exporter.add_flow(groups["normal"], 10000)
    cluster.set_alerts([], [{"name": "Flood", "dimension": "dst_addr", "above": 30000, "unit": "packets/s"}])
    cluster.wait_for_complete_epoch()
    sleep_until(find_next_boundary() + 21)
    exporter.add_flow(groups["flood"], 60000)
    alert = wait_for_epoch_signature(cluster, VICTIM)
    signature = alert["evidence"]["signature"]
    log(f"verdict {signature['verdict']}, partial {signature['partial']}: {signature['summary']}")
    rule_set = cluster.run_client("alerts", "show", alert["id"], "--format", "nftables", "--unproved", check=True).stdout
    log("dropped shares:", measure_drops(rule_set, {name: frames[:1000] for name, frames in groups.items()}))
    return signature["verdict"] not in ("attack", "unproved")


run_scenario(run)
