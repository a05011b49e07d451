#!/usr/bin/env python3
"""A restore of the pre-upgrade backup onto reissued machines drops a raised retention, and deletes the restored summaries.

Library: test/finds/operator. --control takes the backup after the upgrade.
"""
from operator_cluster import *


def scenario(cluster):
    cluster.binary = cluster.build_release("2b44958")
    cluster.create_cluster(["abc"], "--retention", "30s")
    for member in "abc":
        path = cluster.get_config(member)
        path.write_text(path.read_text().replace("retention: 30s", "retention: 24h"))
    cluster.start_members("abc")
    cluster.wait_for_members("abc")
    cluster.add_edge("e1", "r1")
    epoch = cluster.wait_for_complete_epoch()
    cluster.create_backup("a", "shard.backup")
    cluster.binary = BINARY
    for member in "abc":
        cluster.stop_members(member)
        cluster.start_members(member)
        cluster.wait_for_members("abc")
    wait_until(lambda: "UNFINISHED" not in cluster.run_client("status").stdout, 60, "the upgrade finishes")
    if IS_CONTROL:
        cluster.create_backup("a", "shard.backup")
    cluster.stop_members("abc", signal.SIGKILL)
    for member in "abc":
        shutil.rmtree(cluster.directory / "machines" / member)
        cluster.run_command("init", "cluster", "--reissue", member)
        cluster.install_machine(member)
    shutil.rmtree(cluster.get_data_directory("a"), ignore_errors=True)
    restore = ["restore", "shard.backup", "--config", cluster.get_config("a"), "--accept-data-loss"]
    if cluster.run_command(*restore, check=False).returncode != 0:
        cluster.run_command(*restore, "--retention", "24h", "--report-retention-days", 62)
    cluster.start_members("abc")
    cluster.wait_for_members("abc")
    cluster.run_client("fleet", "confirm")
    time.sleep(70)
    answer = cluster.count_edges("--epoch", epoch, "--edge", "e1")
    log_step(describe_answer(answer), cluster.last_error)
    return answer is None


run_scenario(scenario)
