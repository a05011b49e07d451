#!/usr/bin/env python3
"""A spooled flood must fire a late alert, or give its rules an error, also after the second shard has lost that epoch in a restore.

Default retention. fra-1, of shard 0, is cut off during its flood. Shard 1 is then restored from a backup from before the flood, and fra-1 returns.
--control: shard 1 restarts without a restore. --down: it stays down. Libraries: record and known. Takes 4 minutes.
"""
import shutil
import sys

from cluster import run_scenario, wait_until
from scan_support import *


def run_steps(cluster, is_control):
    url, firings = start_receiver()
    cluster.enroll_edge("fra-1", "fra", 0)
    cluster.enroll_edge("sin-1", "sin", 1)
    edge = cluster.start_edge("fra-1", 1, 20)
    cluster.start_edge("sin-1", 2, 20)
    set_rules(cluster, url, [RULE | {"name": "fleet"}, RULE | {"name": "fra", "region": "fra"}])
    wait_until("the rules are evaluated", lambda: sum(bool(e.get("first_epoch")) for e in read_state(cluster)["evaluations"].values()) == 2)
    time.sleep(20)
    members = cluster.list_members(1)
    cluster.run_checked("backup", "shard.backup", "--config", members[0].config_file)
    cluster.kill_processes([edge])
    sleep_until(get_epoch() * 10 + 15)
    edge = cluster.start_edge("fra-1", 1, 60000)
    cluster.start_partition({edge: cluster.coordinators})
    flood_epoch = get_epoch() + 1
    sleep_until(flood_epoch * 10 + 23)
    cluster.kill_processes([edge])
    time.sleep(12)
    if firings:
        raise RuntimeError("the flood was notified on time")
    cluster.kill_coordinators(members)
    if not is_control and "--down" not in sys.argv:
        for member in members:
            shutil.rmtree(member.data_directory)
        cluster.run_checked("restore", "shard.backup", "--config", members[0].config_file, "--accept-data-loss")
    if "--down" not in sys.argv:
        cluster.start_coordinators(members)
        cluster.activate_copies()
        cluster.wait_until_healthy()
        time.sleep(10)
        print(cluster.run_client("fleet", "confirm").stdout)
    cluster.start_edge("fra-1", 1, 20)
    time.sleep(60)
    result = cluster.run_client("top", "-d", "dst_port", "--region", "fra", "--epoch", flood_epoch)
    state = read_state(cluster)
    print(result.stdout, result.stderr, "exit status", result.returncode, "\n", cluster.run_client("alerts", "list").stdout)
    print(state["evaluations"])
    print("notified rules:", sorted({alert["labels"]["alertname"] for alert in firings.values()}))
    return not firings and not any("error" in evaluation for evaluation in state["evaluations"].values())


run_scenario(run_steps, shard_count=2, retention="30m")
