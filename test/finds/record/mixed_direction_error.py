#!/usr/bin/env python3
"""A rule on egress must not say that no edge counts egress while its only such edge restarts.

fra-1 counts egress, and fra-2 does not. fra-1 is down for 35 s. --control: fra-1 stays up. Library: record.
"""
from cluster import run_scenario
from scan_support import *


def run_steps(cluster, is_control):
    cluster.enroll_edge("fra-1", "fra", 0)
    cluster.enroll_edge("fra-2", "fra", 0)
    edge = cluster.start_edge("fra-1", 1, 20, counts_egress=True)
    cluster.start_edge("fra-2", 2, 20)
    set_rules(cluster, start_receiver()[0], [RULE | {"name": "egress", "direction": "egress"}])
    time.sleep(40)
    print("before:", read_state(cluster)["evaluations"])
    if not is_control:
        cluster.kill_processes([edge])
    time.sleep(35)
    print("during:", evaluations := read_state(cluster)["evaluations"])
    return "no edge of the scope counts" in evaluations["egress"].get("error", "")


run_scenario(run_steps, shard_count=1, retention="30m")
