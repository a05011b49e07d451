#!/usr/bin/env python3
"""A host whose join a restore has lost, and which is away during `fleet confirm`, never joins again, and is in no answer.

Library: test/finds/operator. The host's edge is paused during the recovery; with --crash it is killed and started again. --control takes the backup after the join.
"""
import urllib.request
from operator_cluster import *


def scenario(cluster):
    cluster.create_cluster(["abc"])
    cluster.start_members("abc")
    cluster.wait_for_members("abc")
    cluster.add_edge("e1", "r1")
    cluster.run_client("fleet", "token", "create", "autoscaling", "--region", "r1", "--count", 10, "--expires-in", "24h", "--peak-packet-rate", 1000)
    cluster.wait_for_complete_epoch()
    cluster.create_backup("a", "shard.backup")
    host = cluster.edges["host"] = Edge("host", 2, cluster.first_port + 82)
    arguments = ("edge", "--join-token", "join-token.yaml", "--data-directory", "data-host", "--exporters", "0.0.0.0/0", "--sflow", f"127.0.0.1:{host.port}")
    cluster.start_process("host", *arguments)
    wait_until((cluster.directory / "data-host/credential.yaml").exists, 20, "the host joins")
    if IS_CONTROL:
        cluster.create_backup("a", "shard.backup")
    if "--crash" in sys.argv:
        cluster.stop_process("host", signal.SIGKILL)
    else:
        cluster.processes["host"].send_signal(signal.SIGSTOP)
    cluster.stop_members("abc", signal.SIGKILL)
    for member in "abc":
        shutil.rmtree(cluster.get_data_directory(member))
    cluster.restore_backup("a", "shard.backup")
    cluster.start_members("abc")
    cluster.wait_for_members("abc")
    log_step(cluster.run_client("fleet", "confirm").stdout.strip())
    if "--crash" in sys.argv:
        cluster.start_process("host", *arguments)
    else:
        cluster.processes["host"].send_signal(signal.SIGCONT)
    epoch = get_epoch() + 7
    sleep_until(epoch + 1, 4)
    answer = cluster.count_edges("--epoch", epoch)
    true_total = sum(edge.sent_counts[epoch] for edge in cluster.edges.values())
    log_step(describe_answer(answer), "; true total", true_total)
    print(*cluster.run_client("status").stdout.splitlines()[:6], (cluster.directory / "host.log").read_text().splitlines()[-1], sep="\n")
    headers = {"Authorization": "Bearer " + (cluster.directory / "cluster/read.token").read_text().strip()}
    for member in "abc":
        metrics = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(urllib.request.Request(cluster.get_url(member) + "/metrics", headers=headers)).read().decode()
        log_step(member, re.findall(r"^sketchmon_\w*(?:_hosts|pending_joins|answer_partial|unknown\w*|refused_cred\w*) .*", metrics, re.M))
    stored = cluster.directory / "data-host/credential.yaml"
    name = re.search(r"^edge: (.*)", stored.read_text(), re.M)[1]
    shutil.copy(stored, cluster.directory / f"credentials/{name}.yaml")
    log_step("fleet add with its credential:", cluster.enroll_edge(name, "r1", check=False).stderr.strip())
    if cluster.processes["host"].poll() is not None:
        raise SetupError("the host's edge has exited")
    return not answer["partial"] and answer["total"] < true_total


run_scenario(scenario)
