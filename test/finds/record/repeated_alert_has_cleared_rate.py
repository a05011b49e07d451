#!/usr/bin/env python3
"""The late alert that repeats an undelivered one must state the flood's rate, although the leader changes as the original clears.

--control: the leader stops 5 s later. Libraries: record and known. Takes 2 minutes.
"""
import signal

from cluster import run_scenario, wait_until
from scan_support import *


def run_steps(cluster, is_control):
    cluster.enroll_edge("fra-1", "fra", 0)
    edge = cluster.start_edge("fra-1", 1, 60000)
    # Nothing listens at this address until start_receiver.
    set_rules(cluster, f"http://127.0.0.1:{int(os.environ['FIRST_PORT']) + 80}", [RULE | {"name": "port", "key": "1000"}])
    wait_until("the alert fires", lambda: read_state(cluster)["alerts"])
    sleep_until((get_epoch() + 2) * 10 + 5)
    cluster.kill_processes([edge])
    cluster.start_edge("fra-1", 1, 20)
    leader, deadline = cluster.find_leader(0), time.time() + 60
    while not cluster.call_api(leader, "alerts")[1]["alerts"][0].get("resolution") and time.time() < deadline:
        time.sleep(0.02)
    time.sleep(5 * is_control)
    cluster.kill_coordinators([leader], signal.SIGTERM)
    time.sleep(5)
    _, firings = start_receiver()
    wait_until("the late alert is delivered", lambda: firings)
    print_firings("delivered:", firings)
    return any(float(alert["annotations"]["estimate"]) < RULE["above"] for alert in firings.values())


run_scenario(run_steps, shard_count=1, retention="30m")
