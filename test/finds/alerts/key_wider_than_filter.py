#!/usr/bin/env python3
"""A rule whose key is wider than its filter on the same field must fire, clear, and have no error.

With --control, the key equals the filter.
"""
from harness import *


def run(cluster):
    cluster.start_coordinators("a")
    exporter = cluster.start_edge("fra-001")
    cluster.wait_for_complete_epoch()
    key = "10.1.0.0/16" if IS_CONTROL else "10.0.0.0/8"
    cluster.set_alerts([], [{"name": "Flood", "dimension": "src_prefix", "key": key, "filters": {"src_prefix": "10.1.0.0/16"}, "above": 5000, "unit": "packets/s"}])
    start = find_next_boundary() + 10
    exporter.add_flow([build_frame(build_packet("10.1.2.3", "198.18.7.9", UDP, 123, 5000, 468))], get_rate=lambda now: 60000 * (start <= now < start + 10))
    # This traffic is in the key, and outside the filter.
    exporter.add_flow([build_frame(build_packet("10.2.2.3", "198.18.7.9", UDP, 123, 5000, 468))], get_rate=lambda now: 20000)
    sleep_until(start + 37)
    state = cluster.fetch_json("alerts", "list")
    log("alerts:", state["alerts"], "evaluations:", state["evaluations"])
    return [alert.get("resolution") for alert in state["alerts"]] != ["cleared"] or "error" in state["evaluations"]["Flood"]


run_scenario(run)
