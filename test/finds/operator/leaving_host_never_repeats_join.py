#!/usr/bin/env python3
"""A host whose join a restore has lost calls during its leave, does not repeat the join, and its epochs stay complete and short.

Library: test/finds/operator, and rejoin_checks.py. Needs root. The edges' link is down during the confirmation, and returns
1 s after the host's shutdown has begun. With --control it returns 25 s before that.
With --same-epoch no link fails: the host shuts down 2 s before `fleet confirm --ignore-unknown`; --control then confirms an epoch later.
"""
from rejoin_checks import *


def set_ingest_block(cluster, action):
    for machine in "abc":
        subprocess.run(f"ip rule {action} pref 10 ipproto tcp dport {cluster.get_port(machine) + 1} prohibit", shell=True, check=True)


def scenario(cluster):
    subprocess.run("ip rule add pref 100 lookup local && ip rule del pref 0", shell=True, check=True)
    start_cluster(cluster)
    cluster.create_backup("a", "shard.backup")
    host = CaptureHost(cluster)
    host.start_edge()
    is_same_epoch = "--same-epoch" in sys.argv
    if not is_same_epoch:
        set_ingest_block(cluster, "add")
    restore_shard(cluster, "abc")
    if not is_same_epoch:
        log_step(cluster.run_client("fleet", "confirm").stdout.strip())
    epoch = get_epoch() + 1
    sleep_until(epoch, 0.5)
    host.send_packets(1000)
    if not is_same_epoch:
        sleep_until(epoch + 1, 1)
        if IS_CONTROL:
            set_ingest_block(cluster, "del")
            time.sleep(25)
    (cluster.directory / "stopping-host").touch()
    cluster.processes["host"].send_signal(signal.SIGTERM)
    time.sleep(1)
    if is_same_epoch:
        sleep_until(epoch + IS_CONTROL, 5)
        confirm_roster(cluster)
    elif not IS_CONTROL:
        set_ingest_block(cluster, "del")
    time.sleep(20)
    print_roster(cluster)
    log_step("exit code of the host:", cluster.processes["host"].wait())
    print_log_tails(cluster, ["host"], 4)
    answer = count_host_packets(cluster, epoch, epoch + 1)
    log_step(epoch % 1000, describe_answer(answer), "; the host had 1000 packets to port 2000")
    return not answer["partial"] and answer["results"][0]["upper"] < 1000


run_scenario(scenario)
