#!/usr/bin/env python3
"""A shard of release 2b44958 returns after a restore of the upgraded first shard, with a change of region that the backup lacks.

The merge applies that change only from its own epoch. The epochs between are then complete under the former region.
--control upgrades both shards.
"""
from operator_cluster import *


def scenario(cluster):
    released = cluster.build_release("2b44958")
    cluster.binary = released
    cluster.create_cluster(["abc", "def"])
    cluster.binary = BINARY
    second_binary = BINARY if IS_CONTROL else released
    cluster.start_members("abc")
    cluster.start_members("def", second_binary)
    cluster.wait_for_members("abcdef")
    cluster.add_edge("e1", "r0", "--shard", 0)
    cluster.add_edge("e2", "r1", "--shard", 1)
    cluster.add_edge("e3", "r1")
    cluster.add_edge("e4", "r2", "--shard", 1)
    cluster.wait_for_complete_epoch(90)
    cluster.create_backup("a", "shard.backup")
    cluster.run_client("fleet", "update", "e3", "--region", "r2")
    epoch = get_epoch() + 1
    sleep_until(epoch + 1, 5)
    before = cluster.count_edges("--epoch", epoch, "--region", "r2")
    log_step("before the restore:", describe_answer(before))
    cluster.stop_members("abcdef", signal.SIGKILL)
    cluster.restore_backup("a", "shard.backup")
    cluster.start_members("abc")
    cluster.wait_for_members("abc")
    cluster.run_client("fleet", "confirm", "--ignore-unknown")
    cluster.start_members("def", second_binary)
    cluster.wait_for_members("abcdef")
    time.sleep(5)
    cluster.run_client("fleet", "confirm")
    sleep_until(get_epoch() + 1, 5)
    after = cluster.count_edges("--epoch", epoch, "--region", "r2")
    log_step("after the merge:", describe_answer(after))
    return not after["partial"] and after["total"] != before["total"]


run_scenario(scenario)
