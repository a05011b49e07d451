#!/usr/bin/env python3
"""While the link between the machines of two shards' leaders is down, a burst must fire its window rule, or the rule must have an error.

Both shards keep their quorums through the third machine. --long: the burst comes 10.5 minutes into the partition, and the check 40 s after its end.
--control: the link between the first shard's leader and the third machine is down instead. Libraries: record and known. Takes 2 minutes, or 13.
"""
import signal
import sys

from cluster import run_scenario, wait_until
from scan_support import *


def run_steps(cluster, is_control):
    url, firings = start_receiver()
    cluster.enroll_edge("fra-1", "fra", 0)
    cluster.enroll_edge("ams-1", "ams", 1)
    cluster.start_edge("fra-1", 1, 20)
    edge = cluster.start_edge("ams-1", 2, 6000)
    set_rules(cluster, url, [RULE | {"name": "burst", "key": "1000", "window": "1s", "above": 8000}])
    list_leaders = lambda: [getattr(cluster.find_leader(shard), "machine", None) for shard in (0, 1)]
    time.sleep(35)
    wait_until("the leaders are on the machines a and b", lambda: list_leaders() == ["a", "b"])
    end_partition = cluster.partition_coordinators(*([member for member in cluster.coordinators if member.machine == machine] for machine in ("ac" if is_control else "ab")))
    time.sleep(630 if "--long" in sys.argv else 20)
    # After a pause within one epoch, the fixture observes its overdue batches at once: 21,000 packets of the key. The epoch's mean is 2,400 packets/s.
    burst_epoch = get_epoch() + 1
    sleep_until(burst_epoch * 10 + 0.5)
    edge.send_signal(signal.SIGSTOP)
    sleep_until(burst_epoch * 10 + 7.2)
    edge.send_signal(signal.SIGCONT)
    errors = set()
    def poll_errors(seconds):
        for _ in range(seconds // 2):
            time.sleep(2)
            errors.add(cluster.call_api(cluster.list_members(0)[0], "alerts")[1]["evaluations"]["burst"].get("error"))
    poll_errors(30)
    print("leaders", list_leaders())
    print(cluster.run_client("top", "-d", "dst_port", "--epoch", burst_epoch, "--limit", 1).stdout)
    print_firings(f"30 s after the burst: {len(firings)} alerts, rule errors {errors}", firings)
    has_bug = not firings and not any(errors)
    end_partition()
    poll_errors(40)
    print_firings(f"40 s after the partition: {len(firings)} alerts, rule errors {errors}", firings)
    return not firings and not any(errors) if "--long" in sys.argv else has_bug


run_scenario(run_steps, shard_count=2, retention="30m")
