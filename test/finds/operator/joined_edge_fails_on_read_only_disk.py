#!/usr/bin/env python3
"""An edge that has joined with a token cannot restart on a read-only disk, although its credential is readable.

--control enrolls it with `fleet add`: it then reports from memory.
"""
from admin_checks import *


def scenario(cluster):
    cluster.create_cluster(["abc"]); cluster.start_members("abc"); cluster.wait_for_members("abc")
    data = cluster.directory / "data-host"
    subprocess.run(f"mkdir {data} && mount -t tmpfs -o size=8m tmpfs {data}", shell=True, check=True)
    cluster.run_client("fleet", "token", "create", "t", "--region", "r1", "--count", 9, "--expires-in", "24h", "--peak-packet-rate", 1000)
    cluster.add_edge("host", "r1") if IS_CONTROL else start_host(cluster, "host")
    cluster.wait_for_complete_epoch(); cluster.stop_process("host")
    subprocess.run(f"mount -o remount,ro {data}", shell=True, check=True)
    first_epoch = get_epoch() + 2
    while get_epoch() < first_epoch + 4:  # This is Restart=always with RestartSec=1.
        if "host" not in cluster.processes or cluster.processes["host"].poll() is not None:
            cluster.start_edge("host") if IS_CONTROL else start_host(cluster, "host")
        time.sleep(1)
    print_log_tails(cluster, ["host"], 2)
    verdicts = check_epochs(cluster, first_epoch, first_epoch + 3)
    cluster.stop_process("host"); subprocess.run(["umount", data])
    return "exact" not in verdicts.values()


run_scenario(scenario)
