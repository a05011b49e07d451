#!/usr/bin/env python3
"""An import that is killed while it writes credentials leaves their tokens pending, so a later `fleet add` revives a revoked token.

Library: test/finds/operator. --control lets the import finish.
"""
from operator_cluster import *


def read_token(path):
    return re.search(r"^token: (\S+)", path.read_text(), re.M)[1]


def scenario(cluster):
    root = cluster.directory
    credential, installed = root / "credentials/e1.yaml", root / "installed.yaml"
    cluster.create_cluster(["a"])
    cluster.start_members("a")
    cluster.wait_for_members("a")
    (root / "fleet.csv").write_text("edge,region,peak_packet_rate\n" + "".join(f"e{number},r1,1000\n" for number in range(1, 2001)))
    cluster.start_process("import", "fleet", "import", "fleet.csv", "--config", "cluster/client.yaml")
    while cluster.processes["import"].poll() is None and (IS_CONTROL or not credential.exists()):
        time.sleep(0.0005)
    cluster.stop_process("import", signal.SIGKILL)
    credential.rename(installed)
    cluster.run_client("fleet", "remove", "e1")
    wait_until(lambda: cluster.enroll_edge("e1", "r1", check=False).returncode == 0, 40, "e1 is enrolled again")
    is_revived = read_token(installed) == read_token(credential)
    log_step("the new token equals the revoked one:", is_revived)
    return is_revived


run_scenario(scenario)
