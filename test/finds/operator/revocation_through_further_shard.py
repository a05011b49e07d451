#!/usr/bin/env python3
"""An upgraded coordinator of a further shard passes `fleet token revoke` to a first shard of 2b44958, which erases the refused hosts.

Library: test/finds/operator, and admin_checks.py.
"""
from admin_checks import *


def scenario(cluster):
    cluster.binary = cluster.build_release("2b44958")
    cluster.create_cluster(["a", "d"])
    cluster.start_members("ad")
    cluster.wait_for_members("ad")
    cluster.add_edge("e1", "r1", "--shard", 0)
    cluster.run_client("fleet", "token", "create", "t", "--region", "r1", "--count", 1, "--expires-in", "24h", "--peak-packet-rate", 1000)
    start_host(cluster, "h1")
    time.sleep(3)
    start_host(cluster, "h2")
    epoch = get_epoch() + 2
    cluster.binary = BINARY
    cluster.stop_members("d")
    cluster.start_members("d")
    cluster.wait_for_members("ad")
    sleep_until(epoch + 1, 4)
    if not cluster.count_edges("--epoch", epoch)["partial"]:
        raise SetupError("the refused host is not missing")
    run_logged(cluster, "fleet", "token", "revoke", "t", "--url", cluster.get_url("d"))
    time.sleep(3)
    return "WRONG" in classify_answer(cluster, cluster.count_edges("--epoch", epoch), epoch, epoch + 1)


run_scenario(scenario)
