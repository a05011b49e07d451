#!/usr/bin/env python3
"""P26: a shard that is cut off from the first must not show a region that has gained an edge as complete and empty in the fleet view.

--control: no partition. Libraries: record and known. Takes 2 minutes.
"""
from cluster import run_scenario
from scan_support import *


def run_steps(cluster, is_control):
    for index, (name, region, shard) in enumerate((("fra-1", "fra", 0), ("ams-1", "ams", 1))):
        cluster.enroll_edge(name, region, shard)
        cluster.start_edge(name, index + 1, 2000)
    time.sleep(22)
    cluster.run_client_checked("fleet", "update", "fra-1", "--region", "fra-2")
    time.sleep(22)
    if not is_control:
        cluster.partition_coordinators(cluster.list_members(0), cluster.list_members(1))
    cluster.run_client_checked("fleet", "update", "fra-1", "--region", "fra")
    time.sleep(40)
    epoch = get_epoch() - 2
    for shard in (0, 1):
        status, view = cluster.call_api(cluster.list_members(shard)[0], "fleet", epoch=epoch)
        rows = {row["region"]: {key: row.get(key) for key in ("packets", "covered_count", "expected_count", "partial", "roster_unconfirmed")} for row in view["regions"]}
        print(f"shard {shard}: {rows}; timeline partial: {view['timeline'][-1]['partial']}")
    return "fra" in rows and not rows["fra"]["partial"] and not rows["fra"]["roster_unconfirmed"] and rows["fra"]["packets"] == 0


run_scenario(run_steps, shard_count=2, retention="30m")
