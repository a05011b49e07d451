#!/usr/bin/env python3
"""After one refused `fleet add`, a later `fleet rotate` exits with 0, issues the same token, and revokes nothing.

Library: test/finds/operator. --import makes the refused command an import with one conflicting row. --control omits the refused command.
"""
from operator_cluster import *


def read_token(path):
    return re.search(r"^token: (\S+)", path.read_text(), re.M)[1]


def scenario(cluster):
    root = cluster.directory
    cluster.create_cluster(["abc"])
    cluster.start_members("abc")
    cluster.wait_for_members("abc")
    cluster.enroll_edge("e1", "r1")
    if "--import" in sys.argv:
        (root / "fleet.csv").write_text("edge,region,peak_packet_rate,shard\ne1,r1,1000,0\ne2,r2,1000,7\n")
        refused = cluster.run_client("fleet", "import", "fleet.csv", check=False)
    elif not IS_CONTROL:
        refused = cluster.enroll_edge("e1", "r2", check=False)
    if not IS_CONTROL:
        log_step("refused command:", refused.returncode, refused.stderr.strip())
    cluster.run_client("fleet", "update", "e1", "--region", "r2")
    # docs/deploy.md: "Move credentials/fra-001.yaml to the edge".
    (root / "credentials/e1.yaml").rename(root / "installed.yaml")
    edge = cluster.edges["e1"] = Edge("e1", 1, cluster.first_port + 81)
    arguments = ("edge", "--credential", "installed.yaml", "--data-directory", "data-e1", "--exporters", "0.0.0.0/0", "--sflow", f"127.0.0.1:{edge.port}")
    cluster.start_process("e1", *arguments)
    cluster.wait_for_complete_epoch()
    result = cluster.run_client("fleet", "rotate", "e1")
    log_step("fleet rotate:", result.returncode, result.stdout.strip(), result.stderr.strip())
    log_step("the new token equals the old one:", read_token(root / "installed.yaml") == read_token(root / "credentials/e1.yaml"))
    cluster.stop_process("e1")
    cluster.start_process("e1", *arguments)
    epoch = get_epoch() + 2
    sleep_until(epoch + 1, 4)
    answer = cluster.count_edges("--epoch", epoch)
    log_step("a new process with the old credential:", describe_answer(answer))
    return answer["coverage"]["covered_count"] > 0


run_scenario(scenario)
