#!/usr/bin/env python3
"""A rotated host whose join a restore has lost joins as a new edge, and discards its spool.

Library: test/finds/operator, and rejoin_checks.py. --control omits the rotation.
"""
from rejoin_checks import *


def scenario(cluster):
    start_cluster(cluster)
    cluster.create_backup("a", "shard.backup")
    join_host(cluster, "host")
    if not IS_CONTROL:
        cluster.run_client("fleet", "rotate", "host")
        shutil.copy(cluster.directory / "credentials/host.yaml", cluster.directory / "data-host/credential.yaml")
    time.sleep(20)
    cluster.wait_for_complete_epoch()
    restore_shard(cluster, "abc")
    first_epoch = get_epoch()
    sleep_until(first_epoch + 3, 2)
    confirm_roster(cluster)
    time.sleep(25)
    answer = cluster.count_range(first_epoch, first_epoch + 3)
    log_step(describe_answer(answer))
    print_log_tails(cluster, ["host"])
    return bool(answer["coverage"]["missing"])


run_scenario(scenario)
