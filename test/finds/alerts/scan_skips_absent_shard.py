#!/usr/bin/env python3
"""A flood that arrives after the retention must fire late, also if its shard is down for 35 s soon afterwards.

--control: the shard stays up. Library: alerts. Takes 5 minutes.
"""
from harness import *


def run(cluster):
    cluster.start_coordinators("a", shard_count=2, init_flags=("--retention", "1m"))
    cluster.start_edge("fra-001", add_flags=("--shard", 0))
    exporter = cluster.start_edge("sin-001", region="sin", add_flags=("--shard", 1))
    rule = {"dimension": "dst_port", "above": 5000, "unit": "packets/s"}
    cluster.set_alerts([], [rule | {"name": "fleet"}, rule | {"name": "sin", "region": "sin"}])
    cluster.wait_for_complete_epoch()
    sleep_until((time.time() + 60) // 60 * 60)
    cluster.stop_process("a.1")
    start = find_next_boundary()
    exporter.add_flow([build_frame(build_packet("10.1.2.3", "198.18.7.9", UDP, 123, 5000, 468))], get_rate=lambda now: 90000 * (start <= now < start + 10))
    sleep_until(start + 15)
    cluster.stop_process("sin-001")
    cluster.start_process("a.1")
    sleep_until(start + 135)
    cluster.start_process("sin-001")
    wait_until(lambda: "too late" in cluster.fetch_json("alerts", "list")["evaluations"]["fleet"].get("error", ""), 40, "no summary arrives too late")
    time.sleep(12)
    if not IS_CONTROL:
        cluster.stop_process("a.1", signal.SIGTERM)
    time.sleep(35)
    if not IS_CONTROL:
        cluster.start_process("a.1")
    time.sleep(45)
    print(cluster.run_client("top", "-d", "dst_port", "--start", "6m").stdout, cluster.run_client("alerts", "list").stdout)
    return sorted(alert["rule"] for alert in cluster.list_alerts()) != ["fleet", "sin"]


run_scenario(run)
