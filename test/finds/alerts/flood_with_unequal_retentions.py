#!/usr/bin/env python3
"""A flood that arrives 135 s late must fire a late alert, or give its rules an error, also if another shard has a shorter retention.

The edge's shard has a retention of 30m, and the other shard 1m. FLOOD_SHARD (default 1) is the edge's shard.
--control: both have 30m. Library: alerts. Takes 5 minutes.
"""
import re

from harness import *

FLOOD_SHARD = int(os.environ.get("FLOOD_SHARD", 1))


def run(cluster):
    cluster.start_coordinators("a", shard_count=2, init_flags=("--retention", "30m" if IS_CONTROL else "1m"))
    name, path = [("a", "coordinator.yaml"), ("a.1", "coordinator-1.yaml")][FLOOD_SHARD]
    config_file = cluster.directory / "cluster/a" / path
    config, count = re.subn(r"(?m)^retention:.*$", "retention: 30m", config_file.read_text())
    config_file.write_text(config if count else config + "retention: 30m\n")
    cluster.stop_process(name, signal.SIGTERM)
    cluster.start_process(name)
    cluster.start_edge("fra-001", add_flags=("--shard", 1 - FLOOD_SHARD))
    exporter = cluster.start_edge("sin-001", region="sin", add_flags=("--shard", FLOOD_SHARD))
    rule = {"dimension": "dst_port", "above": 5000, "unit": "packets/s"}
    cluster.set_alerts([], [rule | {"name": "fleet"}, rule | {"name": "sin", "region": "sin"}])
    cluster.wait_for_complete_epoch()
    time.sleep(10)
    cluster.stop_process(name)
    start = find_next_boundary()
    exporter.add_flow([build_frame(build_packet("10.1.2.3", "198.18.7.9", UDP, 123, 5000, 468))], get_rate=lambda now: 90000 * (start <= now < start + 10))
    sleep_until(start + 15)
    cluster.stop_process("sin-001")
    cluster.start_process(name)
    sleep_until(start + 135)
    cluster.start_process("sin-001")
    log("flood epoch", start // 10)
    has_error = False
    for _ in range(14):
        time.sleep(5)
        state = cluster.fetch_json("alerts", "list")
        errors = {rule: evaluation["error"] for rule, evaluation in state["evaluations"].items() if "error" in evaluation}
        has_error |= bool(errors)
        log([(alert["rule"], alert.get("minute_mean")) for alert in state["alerts"]], errors, state.get("revisions", {}).get(str(start // 10)))
    answer = cluster.run_client("top", "-d", "dst_port", "--start", "6m").stdout
    print(answer, cluster.run_client("alerts", "list").stdout, cluster.run_client("status").stdout)
    if "5000" not in answer:
        raise SetupError("history lacks the flood")
    return not state["alerts"] and not has_error


run_scenario(run)
