#!/usr/bin/env python3
"""A burst on shard 1, 10.5 minutes into an outage of the first shard, must give its window rule a late alert or an error.

--control: the burst comes 20 s into the outage. Libraries: record and known. Takes 13 minutes, and the control 3.
"""
import signal

from cluster import run_scenario
from scan_support import *


def run_steps(cluster, is_control):
    url, firings = start_receiver()
    cluster.enroll_edge("ams-1", "ams", 1)
    edge = cluster.start_edge("ams-1", 2, 6000)
    set_rules(cluster, url, [RULE | {"name": "burst", "key": "1000", "window": "1s", "above": 8000}])
    time.sleep(40)
    cluster.kill_coordinators(cluster.list_members(0))
    time.sleep(20 if is_control else 630)
    # After a pause within one epoch, the fixture observes its overdue batches at once: 21,000 packets of the key. The epoch's mean is 2,400 packets/s.
    burst_epoch = get_epoch() + 1
    sleep_until(burst_epoch * 10 + 0.5)
    edge.send_signal(signal.SIGSTOP)
    sleep_until(burst_epoch * 10 + 7.2)
    edge.send_signal(signal.SIGCONT)
    time.sleep(30)
    cluster.start_coordinators(cluster.list_members(0))
    cluster.wait_until_healthy()
    time.sleep(45)
    error = read_state(cluster)["evaluations"]["burst"].get("error")
    print(cluster.run_client("top", "-d", "dst_port", "--epoch", burst_epoch, "--limit", 1).stdout)
    print_firings(f"45 s after the outage: {len(firings)} alerts, rule error {error}", firings)
    return not firings and not error


run_scenario(run_steps, shard_count=2, retention="30m")
