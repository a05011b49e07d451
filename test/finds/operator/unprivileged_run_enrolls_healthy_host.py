#!/usr/bin/env python3
"""Another user runs the edge's command once on a healthy joined host, whose token has the mode 644. Later answers are partial.

--control keeps the mode 600.
"""
from capture_host import *


def scenario(cluster):
    cluster.create_cluster(["a"]); cluster.start_members("a"); cluster.wait_for_members("a")
    cluster.add_edge("e1", "r1"); create_join_token(cluster, "r1")
    CaptureHost(cluster).start_edge()
    cluster.directory.chmod(0o755); (cluster.directory / "host.yaml").chmod(0o644)
    (cluster.directory / "join-token.yaml").chmod(0o600 if IS_CONTROL else 0o644)
    shutil.copy(BINARY, cluster.directory / "sketchmon")
    cluster.wait_for_complete_epoch()
    result = cluster.run_command("--reuid=990", "--regid=990", "--clear-groups", "./sketchmon", "edge", "--config", "host.yaml", binary="setpriv", check=False)
    epoch = get_epoch() + 1
    sleep_until(epoch + 1, 5)
    answer = count_host_packets(cluster, epoch, epoch + 1)
    log_step(result.stderr.strip(), "\n", describe_answer(answer))
    return any("refused" in gap["edge"] for gap in answer["coverage"].get("missing", []))


run_scenario(scenario)
