#!/usr/bin/env python3
"""A joining host's data_directory belongs to another user and has mode 0700. The edge cannot write it, and must be refused and missing.

--control gives that directory mode 0755, which is as unwritable.
"""
from capture_host import *


def scenario(cluster):
    cluster.create_cluster(["a"]); cluster.start_members("a"); cluster.wait_for_members("a")
    cluster.add_edge("e1", "r1"); create_join_token(cluster, "r1")
    host = CaptureHost(cluster)
    cluster.directory.chmod(0o755); (cluster.directory / "join-token.yaml").chmod(0o644)
    (cluster.directory / "data-host").mkdir(0o755 if IS_CONTROL else 0o700)
    shutil.copy(BINARY, cluster.directory / "sketchmon")
    epoch = cluster.wait_for_complete_epoch() + 2
    while get_epoch() <= epoch:
        result = cluster.run_command("--reuid=990", "--regid=990", "--clear-groups", "--inh-caps=+bpf,+net_admin", "--ambient-caps=+bpf,+net_admin",
                                     "./sketchmon", "edge", "--config", "host.yaml", binary="setpriv", check=False)
        host.send_packets(20); time.sleep(1)
    time.sleep(4)
    answer = count_host_packets(cluster, epoch, epoch + 1)
    log_step(result.stderr.strip(), "\n", describe_answer(answer))
    return not answer["partial"]


run_scenario(scenario)
