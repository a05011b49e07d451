#!/usr/bin/env python3
"""A lost host that `fleet update` had given another region repeats its join in the token's, and its region is complete and short.

Library: test/finds/operator, and rejoin_checks.py. --control takes the backup after the update.
"""
from rejoin_checks import *


def scenario(cluster):
    start_cluster(cluster)
    cluster.add_edge("e2", "r2")
    cluster.create_backup("a", "shard.backup")
    join_host(cluster, "host")
    cluster.run_client("fleet", "update", "host", "--region", "r2")
    sleep_until(get_epoch() + 2, 3)
    if IS_CONTROL:
        cluster.create_backup("a", "shard.backup")
    restore_shard(cluster, "abc")
    first_epoch = get_epoch()
    sleep_until(first_epoch + 3, 2)
    run_logged(cluster, "fleet", "update", "host", "--region", "r2")
    confirm_roster(cluster)
    wait_until(lambda: "host" in cluster.run_client("fleet", "list").stdout, 30, "the host repeats its join")
    run_logged(cluster, "fleet", "update", "host", "--region", "r2")
    time.sleep(20)
    answer = cluster.count_range(first_epoch, first_epoch + 3, "--region", "r2")
    verdict = classify_answer(cluster, answer, first_epoch, first_epoch + 3, ("e2", "host"))
    log_step(describe_answer(answer), verdict)
    return "WRONG" in verdict


run_scenario(scenario)
