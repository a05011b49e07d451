#!/usr/bin/env python3
"""Follows the manual's procedure for a further shard that is lost without a backup.

The lost epochs must be partial on every shard, the spooled and the new ones exact, and a revoked credential refused.
The shard's region must then move. --shared puts both shards on the same machines. --control omits the loss.
"""
from operator_cluster import *

IS_SHARED = "--shared" in sys.argv
LOST_MEMBERS = ["a.1", "b.1", "c.1"] if IS_SHARED else ["d", "e", "f"]
MEMBERS = ["a", "b", "c", *LOST_MEMBERS]


def replace_shard(cluster):
    for member in LOST_MEMBERS:
        if IS_SHARED:
            shutil.rmtree(cluster.get_data_directory(member))
        else:
            shutil.rmtree(cluster.directory / "machines" / member)
            cluster.run_command("init", "cluster", "--reissue", member)
            cluster.install_machine(member)
    cluster.run_command("recover", "empty", "--config", cluster.get_config(LOST_MEMBERS[0]), "--accept-data-loss")


def scenario(cluster):
    if IS_SHARED:
        cluster.create_cluster(["abc"], "--shards-per-group", 2)
    else:
        cluster.create_cluster(["abc", "def"])
    cluster.start_members(MEMBERS)
    cluster.wait_for_members(MEMBERS)
    edges = [cluster.add_edge("e1", "r0", "--shard", 0), cluster.add_edge("e2", "r1", "--shard", 1)]
    cluster.enroll_edge("e3", "r1")
    cluster.run_client("fleet", "remove", "e3")
    lost_epoch = cluster.wait_for_complete_epoch(90)
    sleep_until(get_epoch() + 1, 5)
    cluster.stop_members(LOST_MEMBERS, signal.SIGKILL)
    spooled_epoch = get_epoch()
    sleep_until(spooled_epoch + 2)
    if not IS_CONTROL:
        replace_shard(cluster)
    cluster.start_members(LOST_MEMBERS)
    cluster.wait_for_members(MEMBERS)
    revoked = Edge("e3", 3, cluster.first_port + 83)
    cluster.edges["e3"] = revoked
    cluster.start_edge("e3")
    cluster.wait_for_complete_epoch()
    cluster.run_client("region", "move", "r1", "--shard", 0)
    end_epoch = get_epoch() + 3
    sleep_until(end_epoch + 1)
    is_wrong = False
    for member in ("a", LOST_MEMBERS[0]):
        url = ("--url", cluster.get_url(member))
        for scope in ((), ("--region", "r1")):
            for answer in (cluster.count_edges("--epoch", lost_epoch, *url, *scope), cluster.count_range(lost_epoch, lost_epoch + 1, *url, *scope)):
                log_step(member, scope, "lost epoch:", describe_answer(answer))
                is_wrong |= not answer or answer["partial"] == IS_CONTROL
        answer = cluster.count_range(spooled_epoch, end_epoch, *url)
        log_step(member, "since the loss:", describe_answer(answer))
        is_wrong |= not answer or answer["partial"] or answer["total"] != sum(edge.count_packets(spooled_epoch, end_epoch) for edge in edges)
    return is_wrong


run_scenario(scenario)
