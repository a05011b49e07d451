"""A host leaves on shard 1 while the first is down, and a clone of its credential reports on. All coordinators must agree afterwards.

--control starts no clone. Library: operator.
"""
from capture_host import *


def scenario(cluster):
    cluster.create_cluster(["a", "d", "g"]); cluster.start_members("adg"); cluster.wait_for_members("adg")
    cluster.add_edge("e1", "r0", "--shard", 0); cluster.add_edge("e2", "r2", "--shard", 2)
    cluster.run_client("fleet", "token", "create", "hosts", "--region", "r1", "--count", 3, "--expires-in", "1h", "--peak-packet-rate", 1000)
    host = CaptureHost(cluster); host.start_edge(); cluster.wait_for_complete_epoch(90)
    print(cluster.run_client("region", "list").stdout)
    shutil.copy(cluster.directory / "data-host/credential.yaml", cluster.directory / "credentials/clone.yaml")
    cluster.stop_members("a", signal.SIGKILL); host.shut_down()
    first_epoch = get_epoch() + 1
    cluster.edges["clone"] = Edge("clone", 3, cluster.first_port + 83)
    if not IS_CONTROL:
        cluster.start_edge("clone")
    sleep_until(first_epoch + 3, 4); cluster.start_members("a"); cluster.wait_for_members("adg"); time.sleep(12)
    is_wrong = False
    for epoch in range(first_epoch, first_epoch + 4):
        answers = [cluster.count_edges("--epoch", epoch, "--url", cluster.get_url(member)) for member in "adg"]
        print(epoch % 1000, [answer and (answer["total"], "partial" if answer["partial"] else "complete") for answer in answers])
        is_wrong |= len({answer["total"] for answer in answers if answer and not answer["partial"]}) > 1
    return is_wrong


run_scenario(scenario)
