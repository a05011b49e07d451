#!/usr/bin/env python3
"""No summary under a lost customer map reaches a shard, and the epochs before its repetition are complete with the wrong customer.

Library: test/finds/operator. After the backup, e1's prefix goes from Acme to Bolt. e1 loses its data directory with the
shard. With --intact, e1 instead belongs to a second shard, which is down from before that map until after the restore.
--control takes the backup after the change of the map.
"""
from operator_cluster import *

IS_INTACT = "--intact" in sys.argv


def scenario(cluster):
    members = "abcdef" if IS_INTACT else "abc"
    cluster.create_cluster(["abc", "def"] if IS_INTACT else ["abc"])
    cluster.start_members(members)
    cluster.wait_for_members(members)
    for name, customer in (("first", "Acme"), ("second", "Bolt")):
        (cluster.directory / f"{name}.csv").write_text(f"prefix,customer\n192.168.1.0/24,Acme\n192.168.2.0/24,Bolt\n172.16.1.0/24,{customer}\n")
    cluster.run_client("customers", "set", "first.csv")
    cluster.add_edge("e1", "r1", "--shard", int(IS_INTACT))
    cluster.wait_for_complete_epoch()
    cluster.create_backup("a", "shard.backup")
    cluster.stop_members(members[3:])
    cluster.run_client("customers", "set", "second.csv")
    if IS_CONTROL:
        cluster.create_backup("a", "shard.backup")
    first = get_epoch() + 2
    sleep_until(first, 4)
    cluster.stop_members("abc", signal.SIGKILL)
    for member in "abc":
        shutil.rmtree(cluster.get_data_directory(member))
    if not IS_INTACT:
        cluster.stop_process("e1", signal.SIGKILL)
        shutil.rmtree(cluster.directory / "data-e1")
    cluster.restore_backup("a", "shard.backup")
    cluster.start_members(members)
    cluster.wait_for_members(members)
    if not IS_INTACT:
        cluster.start_edge("e1")
    time.sleep(35)
    cluster.run_client("customers", "set", "second.csv")
    cluster.run_client("fleet", "confirm")
    time.sleep(40)
    is_wrong = False
    for epoch in range(first, get_epoch() - 1):
        answer = cluster.fetch_json("count", "-d", "customer", "Acme", "Bolt", "--epoch", epoch)
        log_step(f"lost map +{epoch - first}:", describe_answer(answer))
        is_wrong |= not answer["partial"] and answer["results"][0]["estimate"] > 0
    if answer["partial"] or cluster.count_edges("--epoch", epoch - 3)["partial"]:
        raise SetupError("an epoch after the repetition, or a count without customers, is partial")
    return is_wrong


run_scenario(scenario)
