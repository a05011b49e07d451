#!/usr/bin/env python3
"""While the link between the machines of two shards' leaders is down, a spooled flood on shard 1 must fire a late alert, or the rule must have an error.

Both shards keep their quorums through the third machine. --control: the link between the first shard's leader and the third machine is down instead.
--long: every clock advances by 36 minutes before the link returns. Libraries: record and known. Takes 4 minutes, or 6.
"""
import sys

from cluster import run_scenario, wait_until
from scan_support import *


def run_steps(cluster, is_control):
    if "--long" in sys.argv:
        restart_with_offset(cluster, 0)
    url, firings = start_receiver()
    cluster.enroll_edge("fra-1", "fra", 0)
    cluster.enroll_edge("ams-1", "ams", 1)
    edges = [cluster.start_edge("fra-1", 1, 20), cluster.start_edge("ams-1", 2, 20)]
    set_rules(cluster, url, [RULE | {"name": "port", "key": "1000"}])
    list_leaders = lambda: [getattr(cluster.find_leader(shard), "machine", None) for shard in (0, 1)]
    time.sleep(25)
    wait_until("the leaders are on the machines a and b", lambda: list_leaders() == ["a", "b"])
    end_partition = cluster.partition_coordinators(*([member for member in cluster.coordinators if member.machine == machine] for machine in ("ac" if is_control else "ab")))
    flood_epoch = get_epoch() + 2
    sleep_until(flood_epoch * 10 - 0.9)
    for batch_packets, epoch_count in ((60000, 2), (20, 5)):
        cluster.kill_processes([edges[1]])
        edges[1] = cluster.start_edge("ams-1", 2, batch_packets)
        end_edge_partition = cluster.start_partition({edges[1]: cluster.coordinators})
        sleep_until((flood_epoch + epoch_count) * 10 + 0.7)
    end_edge_partition()
    errors = set()
    def poll_errors(seconds):
        for _ in range(seconds // 2):
            time.sleep(2)
            errors.add(cluster.call_api(cluster.list_members(0)[0], "alerts")[1].get("evaluations", {}).get("port", {}).get("error"))
    poll_errors(60)
    print("leaders", list_leaders())
    print(cluster.run_client("top", "-d", "dst_port", "--epoch", flood_epoch + 1, "--limit", 1).stdout)
    print_firings(f"60 s after the edge's return: {len(firings)} alerts, rule errors {errors}", firings)
    has_bug = not firings and not any(errors)
    if "--long" in sys.argv:
        advance_clocks(cluster, edges)
    end_partition()
    poll_errors(30)
    print_firings(f"30 s after the link's return: {len(firings)} alerts, rule errors {errors}", firings)
    return not firings and not any(errors) if "--long" in sys.argv else has_bug


run_scenario(run_steps, shard_count=2, retention="30m")
