#!/usr/bin/env python3
"""During the upgrade, `fleet token revoke` says that further hosts are missing from answers, and answers are complete without them.

Library: test/finds/operator, and admin_checks.py. The argument names the upgraded machines, such as bc. --control finishes the upgrade first.
"""
from admin_checks import *


def scenario(cluster):
    cluster.binary = cluster.build_release("2b44958")
    cluster.create_cluster(["abc"])
    cluster.start_members("abc")
    cluster.wait_for_members("abc")
    cluster.add_edge("e1", "r1")
    cluster.run_client("fleet", "token", "create", "t", "--region", "r1", "--count", 1, "--expires-in", "24h", "--peak-packet-rate", 1000)
    start_host(cluster, "h1")
    time.sleep(3)
    start_host(cluster, "h2")
    epoch = get_epoch() + 2
    cluster.binary = BINARY

    def upgrade_machines(machines):
        for member in machines:
            cluster.stop_members(member)
            cluster.start_members(member)
            cluster.wait_for_members("abc")

    upgraded = "abc" if IS_CONTROL else sys.argv[1]
    upgrade_machines(upgraded)
    sleep_until(epoch + 1, 4)
    log_step("before:", describe_answer(cluster.count_edges("--epoch", epoch)))
    result = run_logged(cluster, "fleet", "token", "revoke", "t")
    print(result.stdout)
    upgrade_machines([member for member in "abc" if member not in upgraded])
    later_epoch = get_epoch() + 1
    sleep_until(later_epoch + 1, 4)
    verdicts = []
    for checked in (epoch, later_epoch):
        answer = cluster.count_edges("--epoch", checked)
        verdicts.append(classify_answer(cluster, answer, checked, checked + 1))
        log_step("after:", checked % 1000, describe_answer(answer), verdicts[-1][:30])
    return "are missing from answers" in result.stdout and any("WRONG" in verdict for verdict in verdicts)


run_scenario(scenario)
