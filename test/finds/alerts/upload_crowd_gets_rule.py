#!/usr/bin/env python3
"""300 NFS clients (source ports 665 to 1023, the Linux default) start to write. The crowd must get no rule (P105).

--control: the clients mount with `noresvport`, and so have ephemeral ports. Library: test/finds/alerts.
"""
from harness import *
from nftables_check import measure_drops

SERVER = "198.18.7.9"
CLIENTS = [(draw_client_address(), random.randrange(32768, 61000) if IS_CONTROL else random.randrange(665, 1024)) for _ in range(300)]


def build_client_frame(length, flags):
    address, port = random.choice(CLIENTS)
    return build_frame(build_packet(address, SERVER, TCP, port, 2049, length, flags))


def run(cluster):
    cluster.start_coordinators("a")
    exporter = cluster.start_edge("fra-001", sampling_rate=50)
    requests = [build_client_frame(*random.choice([(52, ACK), (random.randrange(150, 400), ACK | PSH)])) for _ in range(3000)]
    writes = [build_client_frame(1500, random.choice([ACK, ACK, ACK, ACK | PSH])) for _ in range(6000)]
    exporter.add_flow(requests, 8000)
    cluster.set_alerts([], [{"name": "Flood", "dimension": "dst_addr", "above": 30000, "unit": "packets/s"}])
    cluster.wait_for_complete_epoch()
    start = find_next_boundary() + 20.2
    exporter.add_flow(writes, get_rate=lambda now: 60000 * (now >= start))
    sleep_until(start)
    alert = wait_for_epoch_signature(cluster, SERVER)
    log(alert["evidence"]["signature"]["verdict"], alert["evidence"]["signature"]["summary"])
    rules = cluster.run_client("alerts", "show", alert["id"], "--format", "nftables", "--unproved", check=True).stdout
    shares = measure_drops(rules, {"requests": requests[:300], "writes": writes[:300]})
    log("dropped shares:", shares)
    return max(shares.values()) >= 0.01


run_scenario(run)
