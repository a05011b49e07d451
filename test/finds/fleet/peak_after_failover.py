#!/usr/bin/env python3
"""Variants of testalloc-1 on two shards of three. Exits with 1 if `explain` and the edge's weight differ by 30%.

--failover: the leader is killed after the backfill. --move: the region moves after it. --restore: the shard is restored from a backup before the peak.
"""
from fleetlib import *

CONTRACT = """
budgets: {edge_sample_rate: 50000}
watches: [{dimension: dst_port, key: "53", relative_error: 0.05}]
"""


def check_targets() -> bool:
    with Cluster(shard_count=2, member_count=3, contract=CONTRACT) as cluster:
        members = ["s1m0", "s1m1", "s1m2"]
        flows = [build_flow(50_000, prefix_count=100), build_flow(600, source="12.0.0.1", port=53)]
        cluster.add_edge("fra-1", "fra", flows, shard=1, add_arguments=("--peak-packet-rate", 100_000))
        first = get_epoch() + 4
        sleep_until(first - 1, 5)
        run_tool = lambda *arguments: subprocess.run([cluster.binary, *arguments, "--config", "cluster/s1m0/coordinator.yaml"], cwd=cluster.directory, check=True, capture_output=True)
        run_tool("backup", "1.backup")
        for name in members:
            cluster.stop_process(name)
        sleep_until(first)
        cluster.set_flows("fra-1", flows + [build_flow(350_000, source="13.0.0.1")])
        sleep_until(first + 1)
        cluster.set_flows("fra-1", flows)
        sleep_until(first + 3, 3)
        for name in members:
            cluster.start_coordinator(name)
        wait_until(lambda: cluster.call_api("top", dimension="dst_port", epoch=first).get("partial") is False, "the backfill")
        if "--failover" in sys.argv:
            cluster.stop_process(cluster.find_leader(1))
        if "--move" in sys.argv:
            cluster.run_command("region", "move", "fra", "--shard", 0)
        if "--restore" in sys.argv:
            for name in members:
                cluster.stop_process(name)
                shutil.rmtree(cluster.directory / f"cluster/{name}/data")
            run_tool("restore", "1.backup", "--accept-data-loss")
            for name in members:
                cluster.start_coordinator(name)
            cluster.run_command("recover", "activate", "--shards", 2)
        mismatch_count = 0
        for epoch in range(first + 7, first + 10):
            sleep_until(epoch + 1, 5)
            weight = 1 / cluster.call_api("fleet", region="fra", epoch=epoch, epochs=1)["edges"][0]["probability"]
            line = cluster.run_command("explain", "fra-1").stdout.splitlines()[1]
            print(f"weight {weight:.1f};", line, [l for l in cluster.run_command("status").stdout.splitlines() if l.startswith("Watch")])
            mismatch_count += abs(weight / float(line.split()[3]) - 1) > 0.3
        return mismatch_count == 3


run_check(check_targets)
