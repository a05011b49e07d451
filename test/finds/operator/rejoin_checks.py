"""Shared steps for restores with autoscaled hosts. Library: test/finds/operator."""
from admin_checks import *
from capture_host import *


def start_cluster(cluster, groups=("abc",), join_count=10, lifetime="24h"):
    cluster.create_cluster(list(groups))
    members = cluster.list_members("".join(groups))
    cluster.start_members(members)
    cluster.wait_for_members(members)
    cluster.add_edge("e1", "r1")
    cluster.run_client("fleet", "token", "create", "t", "--region", "r1", "--count", join_count, "--expires-in", lifetime, "--peak-packet-rate", 1000)
    return members


def join_host(cluster, name):
    start_host(cluster, name)
    wait_until((cluster.directory / f"data-{name}/credential.yaml").exists, 20, f"{name} joins")


def restore_shard(cluster, members, file_name="shard.backup"):
    cluster.stop_members(members, signal.SIGKILL)
    for member in members:
        shutil.rmtree(cluster.get_data_directory(member))
    cluster.restore_backup(members[0], file_name)
    cluster.start_members(members)
    cluster.wait_for_members(members)


def confirm_roster(cluster):
    wait_until(lambda: run_logged(cluster, "fleet", "confirm", "--ignore-unknown").returncode == 0, 60, "the confirmation succeeds")


def print_roster(cluster):
    print(cluster.run_client("fleet", "list", check=False).stdout, *cluster.run_client("status", check=False).stdout.splitlines()[:8], sep="\n", flush=True)
