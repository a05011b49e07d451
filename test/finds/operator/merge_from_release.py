"""A real 2b44958 shard returns with a rotation and a peak rate that a restore has lost, for an edge that has changed since. Library: operator."""
from operator_cluster import *


def scenario(cluster):
    released = cluster.build_release("2b44958")
    cluster.binary = released; cluster.create_cluster(["abc", "def"]); cluster.binary = BINARY
    cluster.start_members("abc"); cluster.start_members("def", released); cluster.wait_for_members("abcdef")
    for name, region, shard in (("e1", "r0", 0), ("e2", "r1", 1), ("e3", "r0", 0), ("e4", "r0", 0), ("e5", "r2", 0)):
        cluster.add_edge(name, region, "--shard", shard)
    cluster.wait_for_complete_epoch(90)
    cluster.create_backup("a", "shard.backup")
    shutil.copytree(cluster.directory / "credentials", cluster.directory / "revoked")
    cluster.run_client("fleet", "rotate", "e1"); cluster.run_client("fleet", "rotate", "e4")
    cluster.run_client("fleet", "update", "e3", "--peak-packet-rate", 777)
    shutil.copy(cluster.directory / "credentials/e4.yaml", cluster.directory / "revoked/e4.yaml")
    time.sleep(20)
    cluster.stop_members("abcdef", signal.SIGKILL)
    cluster.restore_backup("a", "shard.backup")
    cluster.start_members("abc"); cluster.wait_for_members("abc")
    cluster.run_client("fleet", "confirm", "--ignore-unknown")
    cluster.run_client("fleet", "update", "e1", "--peak-packet-rate", 555)
    log_step(cluster.run_client("fleet", "update", "e3", "--region", "r2", check=False))
    log_step(cluster.run_client("fleet", "rotate", "e4", check=False))
    cluster.start_members("def", released); cluster.wait_for_members("abcdef"); time.sleep(5)
    cluster.run_client("fleet", "confirm")
    sleep_until(get_epoch() + 4, 5)
    print(cluster.run_client("fleet", "list").stdout)
    answer = cluster.count_edges(); log_step("newest credentials:", describe_answer(answer))
    for name in ("e1", "e4"):
        cluster.stop_process(name); shutil.copy(cluster.directory / f"revoked/{name}.yaml", cluster.directory / "credentials"); cluster.start_edge(name)
    sleep_until(get_epoch() + 3, 5)
    revoked = cluster.count_edges(); log_step("revoked credentials:", describe_answer(revoked))
    return answer["partial"] or len(revoked["coverage"]["missing"]) != 2


run_scenario(scenario)
