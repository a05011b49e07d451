#!/usr/bin/env python3
"""`backup` on a forced member beside the live shard exits with 0 and overwrites the good backup with stale data.

Library: test/finds/operator. --control backs up the live member b.
"""
from operator_cluster import *


def scenario(cluster):
    cluster.create_cluster(["abc"])
    cluster.start_members("abc")
    cluster.wait_for_members("abc")
    cluster.add_edge("e1", "r1")
    cluster.wait_for_complete_epoch()
    cluster.stop_members("a")
    cluster.run_command("recover", "force", "--config", cluster.get_config("a"), "--accept-data-loss")
    cluster.start_members("a")
    time.sleep(25)
    epoch = get_epoch() - 2
    url = cluster.get_url("b")
    log_step("live shard:", describe_answer(cluster.count_edges("--epoch", epoch, "--url", url)))
    log_step(cluster.run_client("status", "--url", cluster.get_url("a")).stdout)
    result = cluster.run_command("backup", "shard.backup", "--config", cluster.get_config("b" if IS_CONTROL else "a"), check=False)
    log_step("backup:", result.returncode, result.stderr)
    if result.returncode:
        return False
    cluster.stop_members("abc", signal.SIGKILL)
    for member in "bc":
        shutil.rmtree(cluster.get_data_directory(member))
    cluster.restore_backup("a", "shard.backup")
    cluster.start_members("abc")
    cluster.wait_for_members("abc")
    cluster.run_client("fleet", "confirm")
    answer = cluster.count_edges("--epoch", epoch)
    log_step("restored:", describe_answer(answer))
    return answer["partial"]


run_scenario(scenario)
