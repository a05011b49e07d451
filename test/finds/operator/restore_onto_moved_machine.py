#!/usr/bin/env python3
"""Restores by docs/recovery.md onto three reissued machines, of which the last has a new address.

Exits with 1 unless all join, and answers become complete and exact. --skip-peers omits the edit of `peers` in step 2.
"""
from operator_cluster import *


def move_machine(cluster, machine, target):
    shutil.rmtree(cluster.directory / "machines" / machine)
    cluster.run_command("init", "cluster", "--reissue", machine if target is None else f"{machine}=127.0.0.1:{cluster.get_port(target)}")
    cluster.install_machine(machine)


def run_recovery(cluster, member, *arguments, **options):
    print(cluster.run_command(*arguments, "--config", cluster.get_config(member), "--accept-data-loss", **options).stdout)


def add_peer(cluster, member, machine):
    path = cluster.get_config(member)
    path.write_text(re.sub(r"^peers:\n( *- )", lambda m: f"{m[0]}127.0.0.1:{cluster.get_port(machine) + 2}\n{m[1]}", path.read_text(), flags=re.M))


def scenario(cluster):
    members = "abc"
    cluster.create_cluster([members])
    cluster.start_members(members)
    cluster.wait_for_members(members)
    cluster.add_edge("e1", "r1")
    epoch = cluster.wait_for_complete_epoch()
    cluster.create_backup("a", "shard.backup")
    cluster.stop_members(members, signal.SIGKILL)
    move_machine(cluster, "b", None)
    move_machine(cluster, "c", None)
    move_machine(cluster, "a", "d")
    run_recovery(cluster, "a", "restore", "shard.backup")
    if "--skip-peers" not in sys.argv:
        for member in "bc":
            add_peer(cluster, member, "d")
    cluster.start_members("a")
    time.sleep(3)
    cluster.start_members("bc")
    try:
        cluster.wait_for_members(members, 40)
    except SetupError:
        print(cluster.run_client("status", check=False).stdout)
        for member in members:
            print(member, *(cluster.directory / f"{member}.log").read_text().splitlines()[-5:], sep="\n")
        return True
    result = cluster.run_client("fleet", "confirm", "--nothing-lost", check=False)
    log_step("confirm:", result.returncode, result.stdout.strip(), result.stderr.strip())
    time.sleep(35)
    end = get_epoch() - 1
    answer = cluster.count_range(epoch + 2, end)
    log_step(describe_answer(answer), cluster.last_error, describe_answer(cluster.count_edges()))
    print(cluster.run_client("status").stdout)
    return answer["partial"] or {row["key"]: row["estimate"] for row in answer["results"]} != {edge.key: edge.count_packets(epoch + 2, end) for edge in cluster.edges.values()}


run_scenario(scenario)
