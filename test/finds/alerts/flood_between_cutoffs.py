#!/usr/bin/env python3
"""A flood that arrives when only the first shard has expired its epoch must fire a late alert, or give its rules an error.

Retention 1m. The edge returns DELAY_SECONDS (default 95) after the flood. --control: after 135 s, when both shards have expired it.
Library: alerts. Takes 4 minutes.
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
    sleep_until(start + (135 if IS_CONTROL else int(os.environ.get("DELAY_SECONDS", 95))))
    cluster.start_process("sin-001")
    log("flood epoch", start // 10)
    for _ in range(11):
        time.sleep(5)
        state = cluster.fetch_json("alerts", "list")
        log([(alert["rule"], alert.get("minute_mean")) for alert in state["alerts"]], state["evaluations"]["fleet"], state["evaluations"]["sin"].get("skipped_epoch"), state.get("revisions", {}).get(str(start // 10)))
    print(cluster.run_client("top", "-d", "dst_port", "--start", "6m").stdout, cluster.run_client("alerts", "list").stdout)
    print(cluster.run_client("top", "-d", "dst_port", "--epoch", start // 10))
    for name in "a.1", "sin-001":
        print((cluster.directory / f"{name}.log").read_text()[-1500:])
    return not state["alerts"] and not any("error" in evaluation for evaluation in state["evaluations"].values())


run_scenario(run)
