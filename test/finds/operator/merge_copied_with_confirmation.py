#!/usr/bin/env python3
"""A shard that copies a merge together with its confirmation keeps summaries that the merge has given to another shard.

Library: test/finds/operator. Three shards. After the backup, e1 is enrolled on shard 1, which then stops. After the restore it
is enrolled again in a region of shard 2, which is paused while shard 1 returns and the roster is confirmed. --control pauses nothing.
"""
from operator_cluster import *


def scenario(cluster):
    cluster.create_cluster(["a", "d", "g"])
    cluster.start_members("adg")
    cluster.wait_for_members("adg")
    cluster.add_edge("e0", "r0", "--shard", 0)
    cluster.wait_for_complete_epoch()
    cluster.create_backup("a", "0.backup")
    cluster.stop_members("g")
    cluster.enroll_edge("e1", "r1", "--shard", 1)
    cluster.stop_members("ad")
    cluster.restore_backup("a", "0.backup")
    cluster.start_members("ag")
    cluster.wait_for_members("ag")
    edge = cluster.add_edge("e1", "r2", "--shard", 2)
    cluster.run_client("fleet", "confirm", "--ignore-unknown")
    epoch = get_epoch() + 2
    sleep_until(epoch + 1, 4)
    log_step("before the merge:", describe_answer(cluster.count_edges("--epoch", epoch)))
    if not IS_CONTROL:
        cluster.processes["g"].send_signal(signal.SIGSTOP)
    cluster.start_members("d")
    wait_until(lambda: "unconfirmed_epoch" in cluster.fetch_json("status"), 60, "the merge")
    cluster.run_client("fleet", "confirm", "--ignore-unknown")
    time.sleep(12)
    cluster.processes["g"].send_signal(signal.SIGCONT)
    time.sleep(30)
    answer = cluster.count_edges("--epoch", epoch)
    log_step("after the merge:", describe_answer(answer), "; true", edge.sent_counts[epoch])
    return answer["results"][1]["estimate"] < edge.sent_counts[epoch]


run_scenario(scenario)
