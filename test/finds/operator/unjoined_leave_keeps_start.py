#!/usr/bin/env python3
"""A leave of a host without a credential keeps the record of its failed start. A join later in that boot is dated from it.

The first start fails while the coordinator is down. --control: the coordinator is up, so the host gets a credential. Library: known.
"""
from known_cluster import *


def run_leave(cluster):
    cluster.start_shards("a")
    cluster.add_edge("e1", "r1")
    cluster.run_client("fleet", "token", "create", "hosts", "--region", "r1", "--count", 9, "--expires-in", "1h")
    subprocess.run("ip link add wire0 type veth peer name peer0 && ip link set wire0 up && ip link set peer0 up", shell=True, check=True)
    flags = ["edge", "--join-token", "join-token.yaml", "--data-directory", "host", "--runtime-directory", "runtime", "--leave-file", "stopping", "--no-earlier-traffic", "--interface"]
    if not IS_CONTROL:
        cluster.stop_members("a")
    log_step(cluster.run_command(*flags, "absent0", check=False).stderr[-300:])
    if not IS_CONTROL:
        cluster.start_and_wait("a")
    cluster.write_text("stopping", "")
    log_step(cluster.run_command(*flags, "absent0", "--leave").stderr[-300:])
    log_step("after the leave:", [str(path.relative_to(cluster.directory)) for path in cluster.directory.glob("*/start.yaml")])
    (cluster.directory / "stopping").unlink()
    epoch = get_epoch() + 2
    sleep_until(epoch + 1, 4)
    log_step("before the join:", describe_answer(answer := cluster.count_edges("--epoch", epoch)))
    require(not answer["partial"], "the host has left")
    cluster.start_process("host", *flags, "wire0")
    time.sleep(15)
    log_step("after the join:", describe_answer(answer := cluster.count_edges("--epoch", epoch)))
    return answer["partial"]


run_scenario(run_leave)
