#!/usr/bin/env python3
"""Replaces all three machines at new addresses by the manual, under load. A joined host then reboots, and is in no answer.

Library: test/finds/operator, admin_checks.py and capture_host.py. --control leaves machine c at its address.
"""
from capture_host import *
from admin_checks import *


def scenario(cluster):
    cluster.create_cluster(["abc"], "--shards-per-group", 2)
    members = cluster.list_members("abc")
    cluster.start_members(members)
    cluster.wait_for_members(members)
    cluster.add_edge("e1", "r1", "--shard", 0)
    cluster.add_edge("e2", "r2", "--shard", 1)
    create_join_token(cluster, "r2")
    host = CaptureHost(cluster)
    host.start_edge()
    first_epoch = cluster.wait_for_complete_epoch() + 1
    for machine, target in zip("abc", "dec" if IS_CONTROL else "def"):
        run_logged(cluster, "machine", "check", machine)
        cluster.stop_members(cluster.list_members(machine), signal.SIGKILL)
        shutil.rmtree(cluster.directory / "machines" / machine)
        cluster.run_command("init", "cluster", "--reissue", f"{machine}=127.0.0.1:{cluster.get_port(target)}")
        cluster.install_machine(machine)
        cluster.start_members(cluster.list_members(machine))
        cluster.run_client("machine", "wait", machine)
    time.sleep(12)
    check_epochs(cluster, first_epoch, get_epoch() - 1)
    host.shut_down()
    host.start_edge()
    sleep_until(get_epoch() + 1)
    epoch = get_epoch()
    host.send_packets(1000)
    sleep_until(epoch + 4)
    answer = count_host_packets(cluster, epoch, epoch + 1)
    log_step(describe_answer(answer), "; true count of port 2000: 1000")
    run_logged(cluster, "status")
    print_log_tails(cluster, ["host"], 4)
    return not answer["partial"] and answer["results"][0]["upper"] < 1000


run_scenario(scenario)
