#!/usr/bin/env python3
"""`status` uses the reply of an empty first coordinator, and lists no member and no `waiting for`.

Library: test/finds/operator. Machine a is replaced at a new address after b has restarted. --control replaces c instead.
"""
from operator_cluster import *


def scenario(cluster):
    lost = "c" if IS_CONTROL else "a"
    cluster.create_cluster(["abc"])
    cluster.start_members("abc")
    cluster.wait_for_members("abc")
    cluster.add_edge("e1", "r1")
    cluster.stop_members([lost, "b"], signal.SIGKILL)
    cluster.start_members("b")
    shutil.rmtree(cluster.directory / "machines" / lost)
    cluster.run_command("init", "cluster", "--reissue", f"{lost}=127.0.0.1:{cluster.get_port('d')}")
    cluster.install_machine(lost)
    cluster.start_members(lost)
    time.sleep(15)
    output = cluster.run_client("status").stdout
    print(output)
    return "waiting for" not in output


run_scenario(scenario)
