#!/usr/bin/env python3
"""A flood whose summaries arrive 36 minutes late must give a late alert or a rule error, although a coordinator fails at that time.

By default the first shard is down from before the delivery until 12 minutes after it. With --leader-change, every shard stays up,
and the leader of the edge's shard is killed as soon as it has acknowledged the flood.
--control: the outage lasts 3 minutes, or the leader is killed 10 s later. Libraries: record and known. Takes 5 minutes.
"""
import sys

from cluster import run_scenario, wait_until
from scan_support import *


def run_steps(cluster, is_control):
    restart_with_offset(cluster, 0)
    url, firings = start_receiver()
    cluster.enroll_edge("fra-1", "fra", 0)
    cluster.enroll_edge("ams-1", "ams", 1)
    edges = [cluster.start_edge("fra-1", 1, 20), cluster.start_edge("ams-1", 2, 20)]
    set_rules(cluster, url, [RULE | {"name": "fleet", "key": "1000"}, RULE | {"name": "ams", "key": "1000", "region": "ams"}])
    wait_until("both rules are evaluated", lambda: sum(bool(evaluation.get("first_epoch")) for evaluation in read_state(cluster)["evaluations"].values()) == 2)
    flood_start = (time.time() + 70) // 60 * 60
    sleep_until(flood_start - 0.9)
    cluster.kill_processes([edges[1]])
    edges[1] = cluster.start_edge("ams-1", 2, 60000)
    end_partition = cluster.start_partition({edges[1]: cluster.coordinators})
    sleep_until(flood_start + 31)
    cluster.kill_processes([edges[1]])
    end_partition()
    advance_clocks(cluster, edges[:1])
    first_shard, leader = cluster.list_members(0), cluster.find_leader(1)
    if "--leader-change" not in sys.argv:
        cluster.kill_coordinators(first_shard)
    edges[1] = cluster.start_edge("ams-1", 2, 20)
    is_delivered = lambda: cluster.call_api(leader, "top", dimension="dst_port", region="ams", start=format_time(flood_start), end=format_time(flood_start + 60))[1].get("total", 0) > 900000
    if "--leader-change" in sys.argv:
        spool_path, deadline = cluster.directory / "data-ams-1" / "spool", time.time() + 30
        while not is_resolved(spool_path, get_epoch(flood_start) + 2) and time.time() < deadline:
            time.sleep(0.02)
        time.sleep(10 * is_control)
        cluster.kill_coordinators([leader])
        time.sleep(5)
        cluster.start_coordinators([leader])
    else:
        time.sleep(20)
        offset = 2160
        for step in [180] if is_control else [360, 360]:
            offset += step
            for process in edges + [member.process for member in cluster.list_members(1)]:
                step_clock(process, offset)
            time.sleep(15)
        use_offset(cluster, offset)
        cluster.start_coordinators(first_shard)
    cluster.wait_until_healthy()
    wait_until("history counts the flood", is_delivered)
    time.sleep(60)
    print_minute(cluster, flood_start)
    errors = {name: evaluation.get("error") for name, evaluation in read_state(cluster)["evaluations"].items()}
    print_firings(f"{len(firings)} alerts, rule errors {errors}", firings)
    return not firings and not any(errors.values())


def is_resolved(spool_path, epoch):
    """Report whether the spool has a record of kind 2 for epoch. See docs/internals/formats/spool.md."""
    return b"\x02" + epoch.to_bytes(8, "little") + bytes(4) in spool_path.read_bytes()


run_scenario(run_steps, shard_count=2, retention="30m")
