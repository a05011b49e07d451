#!/usr/bin/env python3
"""The refusal of a repeated join stays missing after a merge has returned the host's edge, so every later answer is partial.

Library: test/finds/operator, and rejoin_checks.py. The token expires after the join. --control starts the second shard before
the confirmation. With --add there is no merge: the operator runs `fleet add` with the host's credential after the refusal.
"""
from rejoin_checks import *


def scenario(cluster):
    is_added = "--add" in sys.argv
    members = start_cluster(cluster, ("abc",) if is_added else ("abc", "def"), lifetime="15s")
    cluster.add_edge("e2", "r2")
    cluster.create_backup("a", "shard.backup")
    join_host(cluster, "host")
    time.sleep(15)
    cluster.stop_members(members[3:], signal.SIGKILL)
    restore_shard(cluster, members[:3])
    if IS_CONTROL:
        cluster.start_members(members[3:])
        time.sleep(15)
    confirm_roster(cluster)
    time.sleep(15)
    if is_added:
        shutil.copy(cluster.directory / "data-host/credential.yaml", cluster.directory / "credentials/host.yaml")
        log_step(cluster.enroll_edge("host", "r1", check=False))
    elif not IS_CONTROL:
        cluster.start_members(members[3:])
        cluster.wait_for_members(members)
        time.sleep(15)
        confirm_roster(cluster)
    time.sleep(35)
    print_roster(cluster)
    answer = cluster.count_edges()
    log_step(describe_answer(answer))
    return answer["partial"]


run_scenario(scenario)
