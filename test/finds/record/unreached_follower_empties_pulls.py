#!/usr/bin/env python3
"""While the edges cannot reach one follower of shard 1, pulls through shard 0 must still count them.

--control: the follower is killed instead. Libraries: record and known. Takes 3 minutes.
"""
from cluster import run_scenario
from scan_support import *


def run_steps(cluster, is_control):
    cluster.enroll_edge("fra-1", "fra", 0)
    cluster.enroll_edge("ams-1", "ams", 1)
    edges = [cluster.start_edge("fra-1", 1, 20), cluster.start_edge("ams-1", 2, 20)]
    time.sleep(55)
    has_bug = False
    for follower in cluster.list_members(1):
        if follower is cluster.find_leader(1):
            continue
        # A coordinator keeps calling whichever member last replied, which is follower in one case of three. This selects it.
        end_selection = cluster.start_partition({member.process: [other for other in cluster.list_members(1) if other is not follower] for member in cluster.list_members(0)})
        for member in cluster.list_members(0) * 2:
            cluster.call_api(member, "top", dimension="dst_port", region="ams", epoch=get_epoch() - 4)
        end_selection()
        if is_control:
            cluster.kill_coordinators([follower])
        else:
            end_partition = cluster.start_partition({edges[1]: [follower]})
        time.sleep(20)
        for member in cluster.list_members(0):
            reasons = []
            for _ in range(6):
                _, reply = cluster.call_api(member, "top", dimension="dst_addr", region="ams", epoch=get_epoch() - 2)
                reasons.append([gap["reason"] for gap in reply["coverage"]["missing"]] if "coverage" in reply else reply)
                time.sleep(0.5)
            print(f"follower {follower.name}, pulls through {member.name}: missing {reasons}", flush=True)
            has_bug |= all(reasons)
        cluster.start_coordinators([follower]) if is_control else end_partition()
        cluster.wait_until_healthy()
        time.sleep(12)
    return has_bug


run_scenario(run_steps, shard_count=2, retention="30m")
