#!/usr/bin/env python3
"""A restore of the first shard must not notify again of a flood that was notified and cleared over 30 minutes earlier.

--control: the first shard restarts without a restore. Libraries: record and known. Takes 5 minutes.
"""
import shutil

from cluster import run_scenario, wait_until
from scan_support import *


def run_steps(cluster, is_control):
    restart_with_offset(cluster, 0)
    url, firings = start_receiver()
    cluster.enroll_edge("fra-1", "fra", 0)
    cluster.enroll_edge("sin-1", "sin", 1)
    edges = [cluster.start_edge("fra-1", 1, 20), cluster.start_edge("sin-1", 2, 20)]
    set_rules(cluster, url, [RULE | {"name": "fleet"}])
    wait_until("the rule is evaluated", lambda: read_state(cluster)["evaluations"].get("fleet", {}).get("first_epoch"))
    members = cluster.list_members(0)
    cluster.run_checked("backup", "shard.backup", "--config", members[0].config_file)
    sleep_until(start := (time.time() + 68) // 60 * 60)
    edges[1] = replace_edge(cluster, edges[1], "sin-1", 2, 60000, 2)
    edges[1] = replace_edge(cluster, edges[1], "sin-1", 2, 20, 3)
    wait_until("the alerts have cleared", lambda: firings and all(alert.get("resolution") for alert in read_state(cluster)["alerts"]))
    advance_clocks(cluster, edges)
    print_firings("before the restore:", firings)
    print_minute(cluster, start)
    firings.clear()
    cluster.kill_coordinators(members)
    if not is_control:
        for member in members:
            shutil.rmtree(member.data_directory)
        cluster.run_checked("restore", "shard.backup", "--config", members[0].config_file, "--accept-data-loss")
    cluster.start_coordinators(members)
    cluster.activate_copies()
    cluster.wait_until_healthy()
    time.sleep(15)
    print(cluster.run_client("fleet", "confirm").stdout)
    time.sleep(45)
    print_minute(cluster, start)
    print_firings("after:", firings)
    print(cluster.run_client("alerts", "list").stdout)
    return bool(firings)


run_scenario(run_steps, shard_count=2, retention="30m")
