#!/usr/bin/env python3
"""A restored shard tells its edges the addresses from its backup, and the edges drop the addresses that work.

All machines of shard 1 are replaced at new addresses, one at a time, after its backup. The edge follows. Shard 1 is then
restored at its current addresses. --one-shard uses a cluster of one shard. --control takes the backup after the replacements.
"""
from operator_cluster import *


def replace_machine(cluster, machine, port):
    old_address = re.search(r"^peer:\s+listen: (\S+)", cluster.get_config(machine).read_text(), re.M)[1]
    cluster.stop_members(machine, signal.SIGKILL)
    shutil.rmtree(cluster.directory / "machines" / machine)
    cluster.run_command("init", "cluster", "--reissue", f"{machine}=127.0.0.1:{port}")
    for path in (cluster.directory / "machines").glob("*/coordinator.yaml"):
        path.write_text(path.read_text().replace(old_address, f"127.0.0.1:{port + 2}"))
    cluster.install_machine(machine)
    cluster.start_members(machine)
    log_step(cluster.run_client("machine", "wait", machine).stdout.strip())


def read_addresses(cluster, name):
    return re.findall(rb"127\.0\.0\.1:\d{5}", (cluster.directory / f"data-{name}" / "configuration").read_bytes())


def scenario(cluster):
    is_single = "--one-shard" in sys.argv
    members, others = ("abc", "") if is_single else ("def", "abc")
    cluster.create_cluster(["abc"] if is_single else ["abc", "def"])
    cluster.start_members(others + members)
    cluster.wait_for_members(others + members)
    names = [f"e{number}" for number in range(1, 5)]
    for name in names:
        cluster.add_edge(name, "r1", "--shard", 0 if is_single else 1)
    cluster.wait_for_complete_epoch()
    cluster.create_backup(members[0], "shard.backup")
    for machine, target in zip(members, "ghi"):
        replace_machine(cluster, machine, cluster.get_port(target))
        time.sleep(11)
    if IS_CONTROL:
        cluster.create_backup(members[0], "shard.backup")
    log_step("addresses before:", {name: read_addresses(cluster, name) for name in names})
    cluster.stop_members(members, signal.SIGKILL)
    for member in members:
        shutil.rmtree(cluster.get_data_directory(member))
    cluster.run_command("restore", "shard.backup", "--config", cluster.get_config(members[0]), "--accept-data-loss")
    cluster.start_members(members[0])
    time.sleep(15)
    log_step("addresses with the restored member:", {name: read_addresses(cluster, name) for name in names})
    cluster.start_members(members[1:])
    cluster.wait_for_members(others + members)
    cluster.run_client("fleet", "confirm")
    time.sleep(45)
    answer = cluster.count_edges()
    log_step(describe_answer(answer))
    log_step("addresses after:", {name: read_addresses(cluster, name) for name in names})
    return answer["partial"]


run_scenario(scenario)
