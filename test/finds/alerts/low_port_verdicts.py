#!/usr/bin/env python3
"""Floods from low source ports must get a rule, and downloads to clients with low ports must not (P105, P106).

--download sends the downloads in place of the floods. --control: floods use source ports 1 to 65535, and no client has a low port. Library: test/finds/alerts.
"""
from harness import *
from nftables_check import measure_drops

IS_FLOOD = "--download" not in sys.argv
# The floods' last source port, or the share of clients with a port from 1 to 511.
CASES = [1023, 5000, 9000] if IS_FLOOD else [0.05, 0.15, 0.4]


def run(cluster):
    cluster.start_coordinators("a")
    exporter = cluster.start_edge("fra-001", sampling_rate=100)
    start, frames = find_next_boundary() + 30.2, {}
    for index, case in enumerate(CASES):
        victim = f"198.18.7.{index + 1}"
        if IS_FLOOD:
            def build_segment(port, length, flags):
                return build_frame(build_packet(draw_client_address(), victim, TCP, port, 443, length, flags))
            baseline = [build_segment(random.randrange(32768, 61000), *random.choice([(52, ACK), (random.randrange(100, 900), ACK | PSH)])) for _ in range(1500)]
            frames[victim] = [build_segment(random.randrange(1, 65535 if IS_CONTROL else case), 1440, random.choice([ACK, ACK | PSH])) for _ in range(6000)]
        else:
            connections = [(draw_client_address(), random.randrange(1, 512) if number < 2000 * case and not IS_CONTROL else random.randrange(32768, 61000)) for number in range(2000)]
            def build_segment(length, flags):
                server, port = random.choice(connections)
                return build_frame(build_packet(server, victim, TCP, 443, port, length, flags))
            baseline = [build_segment(*random.choice([(52, ACK), (random.randrange(150, 400), ACK | PSH)])) for _ in range(2000)]
            frames[victim] = [build_segment(1500, random.choice([ACK, ACK, ACK, ACK | PSH])) for _ in range(6000)]
        exporter.add_flow(baseline, 6000)
        exporter.add_flow(frames[victim], get_rate=lambda now: 60000 * (now >= start))
    cluster.set_alerts([], [{"name": "Flood", "dimension": "dst_addr", "above": 30000, "unit": "packets/s"}])
    sleep_until(start + 14)
    has_bug = False
    for case, (victim, added) in zip(CASES, frames.items()):
        alert = wait_for_epoch_signature(cluster, victim)
        signature = alert["evidence"]["signature"]
        log(case, signature["verdict"], signature["summary"])
        if signature["verdict"] in ("attack", "unproved"):
            rules = cluster.run_client("alerts", "show", alert["id"], "--format", "nftables", "--unproved", check=True).stdout
            log("dropped shares:", measure_drops(rules, {"added": added[:300]}))
        has_bug |= (signature["verdict"] in ("attack", "unproved")) != IS_FLOOD
    return has_bug


run_scenario(run)
