#!/usr/bin/env python3
"""A joined host restarts its edge on a read-only disk, and is then removed. It still carries traffic, and must stay missing.

--control has a full disk in place of the read-only one.
"""
from admin_checks import *


def scenario(cluster):
    cluster.create_cluster(["abc"]); cluster.start_members("abc"); cluster.wait_for_members("abc")
    data = cluster.directory / "data-host"
    subprocess.run(f"mkdir {data} && mount -t tmpfs -o size=8m tmpfs {data}", shell=True, check=True)
    cluster.add_edge("e1", "r1")
    cluster.run_client("fleet", "token", "create", "t", "--region", "r1", "--count", 9, "--expires-in", "24h", "--peak-packet-rate", 1000)
    start_host(cluster, "host"); time.sleep(5); cluster.wait_for_complete_epoch(); cluster.stop_process("host")
    subprocess.run(f"cat /dev/zero >{data}/filler 2>/dev/null" if IS_CONTROL else f"mount -o remount,ro {data}", shell=True)

    def supervise_host(end_epoch):  # This is Restart=always with RestartSec=1.
        while get_epoch() < end_epoch:
            if "host" not in cluster.processes or cluster.processes["host"].poll() is not None:
                start_host(cluster, "host")
            time.sleep(1)
    supervise_host(get_epoch() + 2); run_logged(cluster, "fleet", "remove", "host")
    first_epoch = get_epoch() + 1; supervise_host(first_epoch + 4)
    print_log_tails(cluster, ["host"], 2); print(cluster.run_client("status").stdout)
    verdicts = list(check_epochs(cluster, first_epoch, first_epoch + 3).values())
    subprocess.run(f"mount -o remount,rw {data}; rm -f {data}/filler", shell=True, check=True)
    supervise_host(get_epoch() + 3); run_logged(cluster, "fleet", "list")
    verdicts += check_epochs(cluster, first_epoch, first_epoch + 3).values()
    cluster.stop_process("host"); subprocess.run(["umount", data])
    return any(verdict.startswith("WRONG") for verdict in verdicts)


run_scenario(scenario)
