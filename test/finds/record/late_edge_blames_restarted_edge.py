#!/usr/bin/env python3
"""A short delay of an idle edge, around an ordinary restart of another, must give no rule an error.

The restarted edge has 4,800 packets/s, and had delivered its tables on time. The rule's key has 240 packets/s, and its threshold is 3,000.
--control: no restart. Libraries: record and known. Takes 2.5 minutes.
"""
import signal

from cluster import run_scenario
from scan_support import *


def run_steps(cluster, is_control):
    url, firings = start_receiver()
    cluster.enroll_edge("fra-1", "fra", 0)
    cluster.enroll_edge("ams-1", "ams", 0)
    edge, idle_edge = cluster.start_edge("fra-1", 1, 6000), cluster.start_edge("ams-1", 2, 20)
    set_rules(cluster, url, [RULE | {"name": "address", "dimension": "dst_addr", "key": "172.16.4.1", "above": 3000}])
    time.sleep(30)
    end_partition = cluster.start_partition({idle_edge: cluster.coordinators})
    time.sleep(30)
    if not is_control:
        cluster.kill_processes([edge], signal.SIGTERM)
        cluster.start_edge("fra-1", 1, 6000)
    time.sleep(10)
    end_partition()
    time.sleep(45)
    error = read_state(cluster)["evaluations"]["address"].get("error")
    print(f"{len(firings)} alerts, rule error: {error}")
    return bool(error or firings)


run_scenario(run_steps, shard_count=1, retention="30m")
