#!/usr/bin/env python3
"""`fleet confirm` passes while a shard that was added after the backup has no leader, and answers are complete without its edges.

Library: test/finds/operator. Shard 1 is added after the first shard's backup, and takes e2. After the restore only d of
shard 1 runs, or none of its members with --down. --control takes the backup after shard 1 has registered, and before e2 is enrolled.
"""
from operator_cluster import *


def scenario(cluster):
    cluster.create_cluster(["abc"])
    cluster.start_members("abc")
    cluster.wait_for_members("abc")
    cluster.add_edge("e1", "r1")
    cluster.wait_for_complete_epoch()
    cluster.create_backup("a", "0.backup")
    cluster.run_command("init", "cluster", "--add-shard", cluster.format_group("def"))
    for machine in "def":
        cluster.install_machine(machine)
    cluster.start_members("def")
    cluster.wait_for_members("abcdef")
    if IS_CONTROL:
        cluster.create_backup("a", "0.backup")
    cluster.add_edge("e2", "r2", "--shard", 1)
    sleep_until(get_epoch() + 2, 4)
    cluster.stop_members("abcdef", signal.SIGKILL)
    for member in "abc":
        shutil.rmtree(cluster.get_data_directory(member))
    cluster.restore_backup("a", "0.backup")
    cluster.start_members("abc" if "--down" in sys.argv else "abcd")
    cluster.wait_for_members("abc")
    result = cluster.run_client("fleet", "confirm", check=False)
    log_step("fleet confirm:", result.returncode, result.stdout.strip(), result.stderr.strip())
    print(cluster.run_client("status", check=False).stdout)
    epoch = get_epoch() + 1
    sleep_until(epoch + 1, 5)
    answer = cluster.count_edges("--epoch", epoch)
    true_count = sum(edge.sent_counts[epoch] for edge in cluster.edges.values())
    log_step(describe_answer(answer), "; true", true_count)
    return bool(answer) and not answer["partial"] and answer["total"] < true_count


run_scenario(scenario)
