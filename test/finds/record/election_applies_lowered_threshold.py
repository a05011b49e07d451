#!/usr/bin/env python3
"""After a threshold was lowered, an election on a further shard must fire no alert for traffic that ended before that change.

--control: no election. The trigger pauses the leader of shard 1 for 3 s, up to 8 times. --outage: all of shard 1 stops for 5 s instead. Libraries: record and known. Takes 3 minutes.
"""
import signal
import sys

from cluster import run_scenario, wait_until
from scan_support import *


def run_steps(cluster, is_control):
    url, firings = start_receiver()
    cluster.enroll_edge("fra-1", "fra", 0)
    cluster.enroll_edge("ams-1", "ams", 1)
    edge = cluster.start_edge("fra-1", 1, 6000)
    cluster.start_edge("ams-1", 2, 20)
    rule = RULE | {"name": "port", "key": "1000"}
    set_rules(cluster, url, [rule | {"above": 50000}])
    wait_until("the rule is evaluated", lambda: read_state(cluster)["evaluations"].get("port", {}).get("first_epoch"))
    time.sleep(20)
    replace_edge(cluster, edge, "fra-1", 1, 20, 3)
    set_rules(cluster, url, [rule])
    print("threshold lowered from 50,000 to 1,600 packets/s at", format_time(time.time()))
    time.sleep(20)
    if firings:
        raise RuntimeError("an alert has fired before the election")
    if "--outage" in sys.argv:
        cluster.kill_coordinators(cluster.list_members(1))
        time.sleep(5)
        cluster.start_coordinators(cluster.list_members(1))
    elif not is_control:
        for election_number in range(1, 9):
            leader = wait_until("shard 1 has a leader", lambda: cluster.find_leader(1))
            leader.process.send_signal(signal.SIGSTOP)
            time.sleep(3)
            leader.process.send_signal(signal.SIGCONT)
            time.sleep(4.3)
            print(f"election {election_number}: {len(firings)} alerts")
            if firings:
                break
    time.sleep(15)
    print(cluster.run_client("alerts", "list").stdout)
    print_firings(f"{len(firings)} alerts", firings)
    return bool(firings)


run_scenario(run_steps, shard_count=2, retention="30m")
