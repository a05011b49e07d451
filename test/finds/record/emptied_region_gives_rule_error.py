#!/usr/bin/env python3
"""A region that has had no edge for 36 minutes must give its rule no error about late traffic when it gains one.

--control: the region is empty for 9 minutes. Libraries: record and known. Takes 2 minutes.
"""
from cluster import run_scenario
from scan_support import *


def run_steps(cluster, is_control):
    restart_with_offset(cluster, 0)
    url, _ = start_receiver()
    cluster.enroll_edge("fra-1", "fra", 0)
    cluster.enroll_edge("ams-1", "ams", 0)
    edges = [cluster.start_edge("fra-1", 1, 20), cluster.start_edge("ams-1", 2, 20)]
    set_rules(cluster, url, [RULE | {"name": "ams", "region": "ams"}])
    time.sleep(25)
    cluster.run_client_checked("fleet", "remove", "ams-1")
    cluster.kill_processes(edges[1:])
    time.sleep(15)
    for offset in [540] if is_control else [540, 1080, 1620, 2160]:
        for process in edges[:1] + [member.process for member in cluster.coordinators]:
            step_clock(process, offset)
        time.sleep(12)
    use_offset(cluster, offset)
    cluster.enroll_edge("ams-2", "ams", 0)
    cluster.start_edge("ams-2", 3, 20)
    time.sleep(35)
    error = read_state(cluster)["evaluations"]["ams"].get("error")
    print("rule error:", error)
    return bool(error)


run_scenario(run_steps, shard_count=1, retention="30m")
