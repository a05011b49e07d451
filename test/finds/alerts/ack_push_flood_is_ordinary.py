#!/usr/bin/env python3
"""A flood of 1,440-byte segments with ACK or PSH and ACK hits random destination ports of a web server. No upload has those ports.

One victim gets it from source port 80, with half PSH; the other from random ports, with 3% PSH. Both must get a rule (P105, P106).
--control: no segment has PSH. Library: test/finds/alerts.
"""
from harness import *
from nftables_check import measure_drops


def build_client_frame(victim):
    shape = random.choices([(60, SYN), (52, ACK), (52, ACK | 1), (random.randrange(100, 900), ACK | PSH)], [5, 55, 4, 36])[0]
    return build_frame(build_packet(draw_client_address(), victim, TCP, random.randrange(32768, 61000), 443, *shape))


def run(cluster):
    cluster.start_coordinators("a")
    exporter, victims = cluster.start_edge("fra-001", sampling_rate=50), {}
    for victim, source_ports, push_share in (("198.18.7.1", [80], 0.5), ("198.18.7.2", range(32768, 61000), 0.03)):
        clients = [build_client_frame(victim) for _ in range(3000)]
        flood = [build_frame(build_packet(draw_client_address(), victim, TCP, random.choice(source_ports), random.randrange(1, 65535), 1440,
                                          ACK | PSH * (not IS_CONTROL and random.random() < push_share))) for _ in range(5000)]
        exporter.add_flow(clients, 8000)
        victims[victim] = exporter.add_flow(flood), clients
    cluster.set_alerts([], [{"name": "Flood", "dimension": "dst_addr", "above": 30000, "unit": "packets/s"}])
    cluster.wait_for_complete_epoch()
    sleep_until(find_next_boundary() + 30.2)
    for flow, _ in victims.values():
        flow.rate = 80000
    has_bug = False
    for victim, (flow, clients) in victims.items():
        alert = wait_for_epoch_signature(cluster, victim)
        signature = alert["evidence"]["signature"]
        log(victim, signature["verdict"], signature["summary"])
        if signature["verdict"] in ("attack", "unproved"):
            rule_set = cluster.run_client("alerts", "show", alert["id"], "--format", "nftables", "--unproved", check=True).stdout
            log("dropped shares:", measure_drops(rule_set, {"clients": clients[:300], "flood": flow.frames[:300]}))
        has_bug |= signature["verdict"] not in ("attack", "unproved")
    return has_bug


run_scenario(run)
