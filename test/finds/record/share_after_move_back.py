#!/usr/bin/env python3
"""After a region has moved away and back, every coordinator must weigh its missing edge by that edge's last load.

The edge has 160 packets an epoch on shard 0, then 480,000 on shard 1, and stops before its region returns. The other edge has 4,800.
--control: the region stays on shard 0. Libraries: record and known. Takes 3 minutes.
"""
from cluster import run_scenario, sleep_until
from scan_support import *


def run_steps(cluster, is_control):
    cluster.enroll_edge("fra-1", "fra", 0)
    cluster.enroll_edge("ams-1", "ams", 0)
    cluster.start_edge("fra-1", 1, 600)
    edge = cluster.start_edge("ams-1", 2, 20)
    sleep_until((get_epoch() + 3) * 10 + 4)
    if not is_control:
        cluster.run_client_checked("region", "move", "ams", "--shard", 1)
    sleep_until((get_epoch() + 1) * 10 + 4)
    edge = replace_edge(cluster, edge, "ams-1", 2, 60000, 3)
    cluster.kill_processes([edge])
    if not is_control:
        cluster.run_client_checked("region", "move", "ams", "--shard", 0)
    epoch = get_epoch() + 2
    sleep_until((epoch + 4) * 10 + 4)
    has_bug = False
    for member in cluster.coordinators:
        for name, parameters in [("epoch", {"epoch": epoch}), ("range", {"start": format_time(epoch * 10), "end": format_time(epoch * 10 + 20)})]:
            coverage = cluster.call_api(member, "top", dimension="dst_port", **parameters)[1]["coverage"]
            print(f"{member.name} {name}: share {coverage['estimated_traffic_share']:.3f}, expected 0.010, load_unknown {coverage.get('load_unknown')}", flush=True)
            has_bug |= coverage["estimated_traffic_share"] > 0.1 and not coverage.get("load_unknown")
    return has_bug


run_scenario(run_steps, shard_count=2, retention="30m")
