#!/usr/bin/env python3
"""Floods at the start of a 36-minute outage of the first shard must fire late alerts, also if a restore ends the outage.

Both shards' edges have a flood. fra-1 spools it, and shard 1 accepts that of sin-1 on time.
--control: the first shard restarts without a restore. Libraries: record and known. Takes 6 minutes.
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
    set_rules(cluster, url, [RULE | {"name": "fleet"}, RULE | {"name": "fra", "region": "fra"}, RULE | {"name": "sin", "region": "sin"}])
    wait_until("the rules are evaluated", lambda: sum(bool(e.get("first_epoch")) for e in read_state(cluster)["evaluations"].values()) == 3)
    time.sleep(12)
    members = cluster.list_members(0)
    cluster.run_checked("backup", "shard.backup", "--config", members[0].config_file)
    cluster.kill_coordinators(members)
    sleep_until(start := (time.time() + 68) // 60 * 60)
    for batch_packets, epoch_count in (60000, 2), (20, 2):
        cluster.kill_processes(edges)
        edges = [cluster.start_edge("fra-1", 1, batch_packets), cluster.start_edge("sin-1", 2, batch_packets)]
        sleep_until((get_epoch() + epoch_count) * 10 + 4)
    for step in range(1, 5):
        for process in edges + [member.process for member in cluster.list_members(1)]:
            step_clock(process, 540 * step)
        time.sleep(12)
    use_offset(cluster, 2160)
    if not is_control:
        for member in members:
            shutil.rmtree(member.data_directory)
        cluster.run_checked("restore", "shard.backup", "--config", members[0].config_file, "--accept-data-loss")
    cluster.start_coordinators(members)
    cluster.activate_copies()
    cluster.wait_until_healthy()
    time.sleep(15)
    print(cluster.run_client("fleet", "confirm").stdout)
    time.sleep(60)
    for region in "fra", "sin":
        result = cluster.run_client("top", "-d", "dst_port", "--region", region, "--start", format_time(start), "--end", format_time(start + 60))
        print(region, result.stdout, result.stderr)
    print(cluster.run_client("alerts", "list").stdout, read_state(cluster)["evaluations"])
    fired_rules = {alert["labels"]["alertname"] for alert in firings.values()}
    print("notified rules:", sorted(fired_rules))
    return fired_rules != {"fleet", "fra", "sin"}


run_scenario(run_steps, shard_count=2, retention="30m")
