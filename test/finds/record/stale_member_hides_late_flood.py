#!/usr/bin/env python3
"""One follower of shard 1 that receives no log entries must not keep a spooled flood from firing its late alert.

The follower is cut off from its own shard, or with --hung-disk its file system is frozen (this needs a mount namespace).
--control: the follower is killed instead. Libraries: record and known. Takes 5 minutes, or 2 with --short, which omits the 36 minutes of clock steps.
"""
import subprocess
import sys

from cluster import run_scenario, wait_until
from scan_support import *


def mount_data_directory(cluster, member):
    cluster.kill_coordinators([member])
    path = member.data_directory
    path.rename(f"{path}.initial")
    path.mkdir()
    subprocess.run(["mkfs.ext4", "-qF", "-d", f"{path}.initial", f"{path}.image", "1G"], check=True, capture_output=True)
    subprocess.run(["mount", "-o", "loop", f"{path}.image", path], check=True)
    (path / "lost+found").rmdir()
    cluster.start_coordinators([member])
    cluster.wait_until_healthy()


def print_state(cluster, label, firings):
    errors = {name: evaluation.get("error") for name, evaluation in read_state(cluster)["evaluations"].items()}
    print_firings(f"{label}: {len(firings)} alerts, rule errors {errors}", firings)
    return errors


def run_steps(cluster, is_control):
    restart_with_offset(cluster, 0)
    url, firings = start_receiver()
    cluster.enroll_edge("fra-1", "fra", 0)
    cluster.enroll_edge("ams-1", "ams", 1)
    edges = [cluster.start_edge("fra-1", 1, 20), cluster.start_edge("ams-1", 2, 20)]
    # Machine b is the preferred leader of shard 1.
    follower = cluster.list_members(1)[2]
    others = [member for member in cluster.list_members(1) if member is not follower]
    if "--hung-disk" in sys.argv:
        mount_data_directory(cluster, follower)
    set_rules(cluster, url, [RULE | {"name": "fleet", "key": "1000"}, RULE | {"name": "ams", "key": "1000", "region": "ams"}])
    wait_until("both rules are evaluated", lambda: sum(bool(evaluation.get("first_epoch")) for evaluation in read_state(cluster)["evaluations"].values()) == 2)
    # The first shard's leader keeps calling whichever member last replied, which is follower in one cluster of three. This selects it.
    sleep_until((get_epoch() + 1) * 10 + 4)
    end_partition = cluster.start_partition({member.process: others for member in cluster.list_members(0)})
    time.sleep(4)
    end_partition()
    time.sleep(12)
    if is_control:
        cluster.kill_coordinators([follower])
        repair = lambda: cluster.start_coordinators([follower])
    elif "--hung-disk" in sys.argv:
        subprocess.run(["fsfreeze", "--freeze", follower.data_directory], check=True)
        repair = lambda: subprocess.run(["fsfreeze", "--unfreeze", follower.data_directory], check=True)
    else:
        repair = cluster.partition_coordinators([follower], others)
    try:
        # The flooded edge spools two epochs, and delivers them about 30 s late.
        cluster.kill_processes([edges[1]])
        edges[1] = cluster.start_edge("ams-1", 2, 60000)
        end_partition = cluster.start_partition({edges[1]: cluster.coordinators})
        flood_epoch = get_epoch(time.time() + 1) + 1
        sleep_until((flood_epoch + 2) * 10 + 2)
        cluster.kill_processes([edges[1]])
        end_partition()
        time.sleep(13)
        edges[1] = cluster.start_edge("ams-1", 2, 20)
        time.sleep(40)
        print(cluster.run_client("top", "-d", "dst_port", "--epoch", flood_epoch, "--region", "ams", "--limit", 1).stdout)
        print_state(cluster, "40 s after the delivery", firings)
        if firings or "--short" in sys.argv:
            return not firings
        advance_clocks(cluster, edges)
        print(cluster.run_client("status").stdout)
    finally:
        repair()
    cluster.wait_until_healthy()
    time.sleep(45)
    errors = print_state(cluster, "36 minutes later, and 45 s after the follower's return", firings)
    return not firings and not any(errors.values())


def run_and_unmount(cluster, is_control):
    try:
        return run_steps(cluster, is_control)
    finally:
        if "--hung-disk" in sys.argv:
            subprocess.run(["umount", "--lazy", cluster.list_members(1)[2].data_directory])


run_scenario(run_and_unmount, shard_count=2, retention="30m")
