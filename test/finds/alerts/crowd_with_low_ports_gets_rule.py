#!/usr/bin/env python3
"""Upload crowds of which a small share has source ports below 512. No crowd may get a rule (P105).

--control: no client has a port below 512. Library: test/finds/alerts.
"""
from harness import *
from nftables_check import measure_drops

# Server port, the clients' port range, and the share of clients with a port from 1 to 511.
CASES = [(443, (32768, 61000), 0.01), (2049, (665, 1024), 0.01), (2049, (665, 1024), 0.05), (443, (32768, 61000), 0.15)]


def run(cluster):
    cluster.start_coordinators("a")
    exporter = cluster.start_edge("fra-001", sampling_rate=100)
    start, frames = find_next_boundary() + 30.2, {}
    for index, (server_port, port_range, low_share) in enumerate(CASES):
        server = f"198.18.7.{index + 1}"
        clients = [(draw_client_address(), random.randrange(1, 512) if number < 2000 * low_share and not IS_CONTROL else random.randrange(*port_range)) for number in range(2000)]
        def build_client_frame(length, flags):
            address, port = random.choice(clients)
            return build_frame(build_packet(address, server, TCP, port, server_port, length, flags))
        exporter.add_flow([build_client_frame(*random.choice([(52, ACK), (random.randrange(150, 400), ACK | PSH)])) for _ in range(2000)], 8000)
        frames[server] = [build_client_frame(1500, random.choice([ACK, ACK, ACK, ACK | PSH])) for _ in range(6000)]
        exporter.add_flow(frames[server], get_rate=lambda now: 60000 * (now >= start))
    cluster.set_alerts([], [{"name": "Flood", "dimension": "dst_addr", "above": 30000, "unit": "packets/s"}])
    sleep_until(start + 14)
    has_rule = False
    for case, (server, writes) in zip(CASES, frames.items()):
        alert = wait_for_epoch_signature(cluster, server)
        signature = alert["evidence"]["signature"]
        log(case, signature["verdict"], signature["summary"])
        if signature["verdict"] in ("attack", "unproved"):
            rules = cluster.run_client("alerts", "show", alert["id"], "--format", "nftables", "--unproved", check=True).stdout
            log("dropped shares:", measure_drops(rules, {"writes": writes[:300]}))
            has_rule = True
    return has_rule


run_scenario(run)
