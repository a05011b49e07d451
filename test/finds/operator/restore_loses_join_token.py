#!/usr/bin/env python3
"""`fleet confirm` passes while a host retries with a join token that the restore lost, and answers are complete without it.

--control takes the backup after `fleet token create`.
"""
from operator_cluster import *


def scenario(cluster):
    cluster.create_cluster(["abc"])
    cluster.start_members("abc")
    cluster.wait_for_members("abc")
    cluster.add_edge("e1", "r1")
    cluster.wait_for_complete_epoch()
    cluster.create_backup("a", "shard.backup")
    cluster.run_client("fleet", "token", "create", "autoscaling", "--region", "r1", "--count", 10, "--expires-in", "24h", "--peak-packet-rate", 1000)
    if IS_CONTROL:
        cluster.create_backup("a", "shard.backup")
    cluster.stop_members("abc", signal.SIGKILL)
    for member in "abc":
        shutil.rmtree(cluster.get_data_directory(member))
    cluster.restore_backup("a", "shard.backup")
    cluster.start_members("abc")
    cluster.wait_for_members("abc")
    host = cluster.edges["e2"] = Edge("e2", 2, cluster.first_port + 82)
    (cluster.directory / "e2.yaml").write_text(f"data_directory: data-e2\njoin:\n  token_file: join-token.yaml\n  name: e2\nsflow:\n  exporters: [0.0.0.0/0]\n  listen: 127.0.0.1:{host.port}\n")
    cluster.start_process("e2", "edge", "--config", "e2.yaml")
    time.sleep(20)
    log_step("hosts in status:", cluster.fetch_json("status").get("unenrolled_hosts"))
    result = cluster.run_client("fleet", "confirm", check=False)
    log_step("fleet confirm:", result.returncode, result.stdout.strip(), result.stderr.strip())
    epoch = get_epoch() + 1
    sleep_until(epoch + 1, 4)
    answer = cluster.count_edges("--epoch", epoch)
    log_step(describe_answer(answer), "; true total", sum(edge.sent_counts[epoch] for edge in cluster.edges.values()))
    if cluster.processes["e2"].poll() is not None:
        raise SetupError("edge e2 has exited")
    return not answer["partial"] and answer["coverage"]["covered_count"] < 2


run_scenario(scenario)
