#!/usr/bin/env python3
"""No rule may have an error 36 minutes after a short partition and a failover, while a shard without edges is down.

--cut: shard 1 stays cut off; only the rules of region fra must then have no error. Libraries: test/finds/record and known.
"""
import json
import sys
import time

from clocks import step_clock, use_offset
from cluster import get_epoch, run_scenario, sleep_until

IS_CUT = "--cut" in sys.argv


def run_steps(cluster, is_control):
    def read_evaluations(label):
        evaluations = json.loads(cluster.run_client("alerts", "list", "--format", "json").stdout)["evaluations"]
        print(label, {name: (entry.get("first_shardless_epoch"), entry.get("error"), entry.get("skipped_at")) for name, entry in evaluations.items()}, time.strftime("%T"))
        return evaluations

    cluster.kill_coordinators(cluster.coordinators)
    use_offset(cluster, 0)
    cluster.start_coordinators(cluster.coordinators)
    cluster.wait_until_healthy()
    cluster.enroll_edge("fra-1", "fra", 0)
    cluster.enroll_edge("sin-1", "sin", 1)
    edges = [cluster.start_edge("fra-1", 1, 20), cluster.start_edge("sin-1", 2, 20)]
    rule = {"dimension": "dst_port", "above": 1000, "unit": "packets/s"}
    pulled = rule | {"dimension": "src_port+dst_port"}
    rules = [rule | {"name": "fleet"}, rule | {"name": "fra", "region": "fra"}, rule | {"name": "sin", "region": "sin"}, pulled | {"name": "pulled"}, pulled | {"name": "fra-pulled", "region": "fra"}, rule | {"name": "window", "window": "1s"}]
    (cluster.directory / "alerts.yaml").write_text(json.dumps({"alertmanagers": [], "rules": rules}))
    cluster.run_client_checked("alerts", "set", "alerts.yaml")
    sleep_until((get_epoch() + 3) * 10 + 5)
    read_evaluations("before:")
    cluster.kill_coordinators(cluster.list_members(2))
    end_partition = cluster.partition_coordinators(cluster.list_members(0), cluster.list_members(1))
    time.sleep(25)
    read_evaluations("partition:")
    cluster.kill_coordinators([cluster.find_leader(0)])
    if not IS_CUT:
        end_partition()
    time.sleep(15)
    for step in range(1, 5):
        for process in edges + [member.process for member in cluster.coordinators if member.process.poll() is None]:
            step_clock(process, 540 * step)
        time.sleep(25)
        evaluations = read_evaluations(f"{9 * step} minutes:")
    return any(entry.get("error") for name, entry in evaluations.items() if not IS_CUT or name.startswith("fra"))


run_scenario(run_steps, shard_count=3, retention="30m")
