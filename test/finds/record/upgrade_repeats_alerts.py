#!/usr/bin/env python3
"""After an upgrade, the backlog of an idle edge must not repeat the alerts that the old release has notified.

The old release is 2b44958. --control: the cluster runs SKETCHMON from the start. Libraries: record and known. Takes 5 minutes.
"""
import pathlib
import signal
import sys
import tempfile
import types

import known_cluster
from cluster import run_scenario, wait_until
from scan_support import *

NEW_BINARY = os.environ["SKETCHMON"]
if "--control" not in sys.argv:
    build_directory = tempfile.TemporaryDirectory()
    os.environ["SKETCHMON"] = str(known_cluster.Cluster.build_release(types.SimpleNamespace(directory=pathlib.Path(build_directory.name)), "2b44958"))


def run_steps(cluster, _):
    restart_with_offset(cluster, 0)
    url, firings = start_receiver()
    cluster.enroll_edge("fra-1", "fra", 0)
    cluster.enroll_edge("ams-1", "ams", 0)
    edges = [cluster.start_edge("fra-1", 1, 20), cluster.start_edge("ams-1", 2, 20)]
    set_rules(cluster, url, [RULE | {"name": "fleet"}])
    wait_until("the rule is evaluated", lambda: read_state(cluster)["evaluations"].get("fleet", {}).get("first_epoch"))
    end_partition = cluster.start_partition({edges[1]: cluster.coordinators})
    sleep_until(start := (time.time() + 68) // 60 * 60)
    edges[0] = replace_edge(cluster, edges[0], "fra-1", 1, 60000, 2)
    edges[0] = replace_edge(cluster, edges[0], "fra-1", 1, 20, 3)
    wait_until("the alerts have cleared", lambda: firings and all(alert.get("resolution") for alert in read_state(cluster)["alerts"]))
    advance_clocks(cluster, edges)
    print_firings("before the upgrade:", firings)
    print_minute(cluster, start)
    firings.clear()
    cluster.binary = NEW_BINARY
    for member in cluster.coordinators:
        cluster.kill_coordinators([member], signal.SIGTERM)
        cluster.start_coordinators([member])
        cluster.wait_until_healthy()
    time.sleep(10)
    end_partition()
    time.sleep(75)
    print_minute(cluster, start)
    print_firings("after:", firings)
    print(cluster.run_client("alerts", "list").stdout)
    return bool(firings)


run_scenario(run_steps, shard_count=1, retention="30m")
