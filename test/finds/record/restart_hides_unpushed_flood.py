#!/usr/bin/env python3
"""A spooled flood that a rule on an unpushed field cannot evaluate, since its edge has restarted, must give that rule an error.

The rule on dst_port, which is pushed, shows that the flood was delivered. --control: the edge does not restart before it delivers.
Libraries: record and known. Takes 2 minutes.
"""
from cluster import run_scenario, wait_until
from scan_support import *


def run_steps(cluster, is_control):
    url, firings = start_receiver()
    cluster.enroll_edge("fra-1", "fra", 0)
    edge = cluster.start_edge("fra-1", 1, 20)
    set_rules(cluster, url, [RULE | {"name": "port", "key": "1000"}, RULE | {"name": "address", "dimension": "dst_addr", "key": "172.16.0.1"}])
    wait_until("both rules are evaluated", lambda: sum(bool(evaluation.get("first_epoch")) for evaluation in read_state(cluster)["evaluations"].values()) == 2)
    flood_epoch = get_epoch() + 2
    sleep_until(flood_epoch * 10 - 0.9)
    cluster.kill_processes([edge])
    edge = cluster.start_edge("fra-1", 1, 60000)
    end_partition = cluster.start_partition({edge: cluster.coordinators})
    sleep_until((flood_epoch + 3) * 10 + 0.5)
    if is_control:
        end_partition()
    else:
        cluster.kill_processes([edge])
        end_partition()
        cluster.start_edge("fra-1", 1, 20)
    errors = set()
    for _ in range(45):
        time.sleep(2)
        errors.add(read_state(cluster)["evaluations"]["address"].get("error"))
    print(cluster.run_client("top", "-d", "dst_port", "--epoch", flood_epoch + 1, "--limit", 1).stdout)
    print(cluster.run_client("top", "-d", "dst_addr", "--epoch", flood_epoch + 1, "--limit", 1).stdout)
    print_firings(f"errors of the rule address in 90 s: {errors}", firings)
    names = {alert["labels"]["alertname"] for alert in firings.values()}
    if "port" not in names:
        raise RuntimeError("the rule port has not fired")
    return "address" not in names and not any(errors)


run_scenario(run_steps, shard_count=1, retention="30m")
