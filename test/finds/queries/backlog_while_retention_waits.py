#!/usr/bin/env python3
"""A shard with an unconfirmed roster keeps its summaries past the retention, and must still take an edge's backlog.

With a retention of 3 epochs, the first shard is restored and stores 36 epochs. It is then down for 12, and the edge spools.
--control: the roster is confirmed. Library: queries/lib. Takes 10 minutes.
"""
import shutil
import subprocess

from cluster import IS_CONTROL, Cluster, build_flow, format_epoch, get_epoch, require, run_scenario, sleep_until

STORED_COUNT, BACKLOG_COUNT = 36, 12


def check_backlog():
    with Cluster("--retention", "30s", machines="a", shard_count=2) as cluster:
        def run_operator_command(*arguments):
            subprocess.run([cluster.binary, *arguments, "--config", "cluster/a/coordinator.yaml"], cwd=cluster.directory, check=True, capture_output=True)

        cluster.run_admin_command("fleet", "add", "fra-1", "--region", "fra", "--shard", 0)
        cluster.start_edge("fra-1", [build_flow(1000)])
        cluster.wait_for_complete_epoch()
        run_operator_command("backup", "shard.backup")
        cluster.kill_process("a.0")
        shutil.rmtree(cluster.directory / "cluster/a/data")
        run_operator_command("restore", "shard.backup", "--accept-data-loss")
        cluster.start_coordinator("a", 0)
        first = get_epoch() + STORED_COUNT
        sleep_until(get_epoch() + 3)
        if IS_CONTROL:
            cluster.run_admin_command("fleet", "confirm")
        sleep_until(first, 5)
        cluster.kill_process("a.0")
        sleep_until(first + BACKLOG_COUNT, 3)
        cluster.start_coordinator("a", 0)
        sleep_until(first + BACKLOG_COUNT + 5, 5)
        _, status = cluster.fetch_api("status")
        require(("unconfirmed_epoch" in status) != IS_CONTROL, f"the roster has the wrong state: {status}")
        code, answer = cluster.fetch_api("count", dimension="dst_port", key=443, start=format_epoch(first), end=format_epoch(first + BACKLOG_COUNT))
        require(code == 200, f"the range has no answer: {answer}")
        print(answer["coverage"])
        return answer["coverage"]["covered_edge_epoch_count"] < answer["coverage"]["expected_edge_epoch_count"]


run_scenario(check_backlog)
