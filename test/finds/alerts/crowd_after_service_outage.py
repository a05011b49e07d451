#!/usr/bin/env python3
"""A QUIC service has no traffic for 12 s, and a flash crowd 10 s after its return. The printed rule drops the whole service.

--reboot: its edge restarts too, 4 s before that outage, so the rule is not even called unproved.
--control leaves the outage of the service out.
"""
from harness import *
from nftables_check import measure_drops

SERVICE, IS_REBOOT = "198.18.7.9", "--reboot" in sys.argv


def run(cluster):
    cluster.start_coordinators("a")
    exporter = cluster.start_edge("fra-001", sampling_rate=20)
    frames = [build_frame(build_packet(draw_client_address(), SERVICE, UDP, random.randrange(32768, 61000), 443, random.choice([1278, 1378, random.randrange(60, 1300)]))) for _ in range(20000)]
    clients = exporter.add_flow(frames, 10000)
    cluster.set_alerts([], [{"name": "Flood", "dimension": "dst_addr", "above": 30000, "unit": "packets/s"}])
    cluster.wait_for_complete_epoch()
    crowd_start = find_next_boundary() + (40 if IS_REBOOT else 130)
    if IS_REBOOT:
        sleep_until(crowd_start - 25)
        cluster.stop_process("fra-001", signal.SIGTERM)
        cluster.start_process("fra-001")
    sleep_until(crowd_start - 21)
    clients.rate = 10000 * IS_CONTROL
    sleep_until(crowd_start - 9)
    clients.rate = 10000
    sleep_until(crowd_start + 1)
    clients.rate = 60000
    alert = wait_for_epoch_signature(cluster, SERVICE)
    signature = alert["evidence"]["signature"]
    log(f"verdict {signature['verdict']}, partial {signature['partial']}")
    rule_set = cluster.run_client("alerts", "show", alert["id"], "--format", "nftables", "--unproved", check=True).stdout
    print(rule_set)
    shares = measure_drops(rule_set, {"clients": frames[:1000]})
    log("dropped shares:", shares)
    return shares["clients"] >= 0.01


run_scenario(run)
