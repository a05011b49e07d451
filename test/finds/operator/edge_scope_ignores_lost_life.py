#!/usr/bin/env python3
"""After a restore, `--edge NAME` is complete and short over a lost enrollment of a host with a fixed name.

Library: test/finds/operator, and rejoin_checks.py. Needs root. --control takes the backup after the host's leave.
"""
from rejoin_checks import *


def scenario(cluster):
    start_cluster(cluster)
    host = CaptureHost(cluster)
    cluster.wait_for_complete_epoch()
    cluster.create_backup("a", "shard.backup")
    first_epoch = get_epoch()
    host.start_edge()
    host.send_packets(1000)
    host.shut_down()
    if IS_CONTROL:
        cluster.create_backup("a", "shard.backup")
    restore_shard(cluster, "abc")
    log_step(cluster.run_client("fleet", "confirm").stdout.strip())
    host.start_edge()
    host.send_packets(1000)
    end_epoch = get_epoch() + 1
    sleep_until(end_epoch, 5)
    log_step("region:", describe_answer(count_host_packets(cluster, first_epoch, end_epoch, "--region", "r1")))
    answer = count_host_packets(cluster, first_epoch, end_epoch, "--edge", "host")
    log_step("edge:", describe_answer(answer), answer["start"], answer["end"], "; the host had 2000 packets from", format_time(first_epoch))
    print(cluster.run_client("count", "-d", "dst_port", 2000, "--edge", "host", "--start", format_time(first_epoch), "--end", format_time(end_epoch), check=False).stdout)
    return not answer["partial"] and answer["results"][0]["upper"] < 2000


run_scenario(scenario)
