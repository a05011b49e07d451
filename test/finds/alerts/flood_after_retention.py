#!/usr/bin/env python3
"""A flood whose summaries arrive after the retention must fire a late alert, if its minute's mean is over the threshold.

The edge spools the flood during an outage, and stays stopped for 2 minutes after it. With --control, it stays running.
"""
from harness import *


def run(cluster):
    cluster.start_coordinators(init_flags=("--retention", "1m"))
    exporter = cluster.start_edge("fra-001")
    cluster.start_edge("ams-001", region="ams")
    rule = {"dimension": "dst_port", "above": 5000, "unit": "packets/s"}
    cluster.set_alerts([], [rule | {"name": "fleet"}] + [rule | {"name": region, "region": region} for region in ("fra", "ams")])
    cluster.wait_for_complete_epoch()
    sleep_until((time.time() + 75) // 60 * 60)
    for name in "abc":
        cluster.stop_process(name)
    start = find_next_boundary()
    frames = [build_frame(build_packet(draw_client_address(), "198.18.7.9", UDP, 123, 5000, 468)) for _ in range(500)]
    exporter.add_flow(frames, get_rate=lambda now: 60000 * (start <= now < start + 10))
    sleep_until(start + 15)
    if not IS_CONTROL:
        cluster.stop_process("fra-001")
    for name in "abc":
        cluster.start_process(name)
    if not IS_CONTROL:
        sleep_until(start + 135)
        cluster.start_process("fra-001")
    time.sleep(55)
    state = cluster.fetch_json("alerts", "list")
    log("alerts:", state["alerts"], "evaluations:", state["evaluations"])
    return sorted((alert["rule"], alert["key"]) for alert in state["alerts"]) != [("fleet", "5000"), ("fra", "5000")]


run_scenario(run)
