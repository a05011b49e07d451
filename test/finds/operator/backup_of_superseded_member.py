#!/usr/bin/env python3
"""`backup` succeeds on a restored member that knows of a live leader with newer data (`NOT COPIED`), and lacks acknowledged summaries.

Library: test/finds/operator. The live shard 1 has moved, and a backup is restored at its former address. --control restores at an unlisted address.
"""
from operator_cluster import *


def shift_ports(cluster, text, source, target):
    for offset in range(3):
        text = text.replace(f":{cluster.get_port(source) + offset}", f":{cluster.get_port(target) + offset}")
    return text


def scenario(cluster):
    cluster.create_cluster(["a", "b"])
    cluster.start_members("ab")
    cluster.wait_for_members("ab")
    cluster.add_edge("e1", "r1", "--shard", 1)
    cluster.wait_for_complete_epoch()
    cluster.create_backup("b", "first.backup")
    cluster.stop_members(["b", "e1"])
    original = cluster.get_config("b").read_text()
    for path in (cluster.get_config("b"), cluster.directory / "credentials/e1.yaml"):
        path.write_text(shift_ports(cluster, path.read_text(), "b", "c"))
    (cluster.directory / "data-e1/configuration").unlink()
    cluster.start_members("b")
    cluster.start_edge("e1")
    epoch = get_epoch() + 1
    sleep_until(epoch + 1, 5)
    log_step("live shard:", describe_answer(acknowledged := cluster.count_edges("--epoch", epoch)))
    if acknowledged["partial"]:
        raise SetupError(f"epoch {epoch} is partial on the live shard")
    shutil.copytree(cluster.directory / "machines/b", cluster.directory / "machines/d", ignore=shutil.ignore_patterns("data"))
    cluster.get_config("d").write_text(shift_ports(cluster, original, "b", "d") if IS_CONTROL else original)
    cluster.run_command("restore", "first.backup", "--config", cluster.get_config("d"), "--accept-data-loss")
    cluster.start_members("d")
    time.sleep(12)
    print(cluster.run_client("status", "--url", cluster.get_url("d"), check=False).stdout)
    result = cluster.run_command("backup", "second.backup", "--config", cluster.get_config("d"), check=False)
    log_step("backup:", result.returncode, result.stderr)
    if result.returncode:
        return False
    cluster.stop_members("bd", signal.SIGKILL)
    shutil.rmtree(cluster.get_data_directory("b"))
    cluster.run_command("restore", "second.backup", "--config", cluster.get_config("b"), "--accept-data-loss", "--new-addresses")
    cluster.start_members("b")
    time.sleep(15)
    answer = cluster.count_edges("--epoch", epoch)
    log_step("restored:", describe_answer(answer))
    return answer["partial"]


run_scenario(scenario)
