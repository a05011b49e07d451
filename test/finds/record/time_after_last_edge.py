#!/usr/bin/env python3
"""P20, P117: after the last edge is removed, `at` and a baseline of `changes` are refused for times that a range answers.

--control keeps the edge enrolled.
"""
from cluster import *


def run_case(cluster, is_control):
    cluster.enroll_edge("e1", "r1", 0)
    process = cluster.start_edge("e1", 1, 200)
    first_epoch = get_epoch() + 2
    sleep_until((first_epoch + 2) * 10 + 4)
    period = {"start": format_epoch(first_epoch + 1), "end": format_epoch(first_epoch + 2)}
    requests = {
        "top start, end": ("top", period),
        "top at": ("top", {"at": period["start"]}),
        "changes baseline_start": ("changes", period | {"baseline_start": format_epoch(first_epoch), "baseline_end": period["start"]}),
    }

    def send_requests():
        statuses = {}
        for name, (endpoint, parameters) in requests.items():
            statuses[name], reply = cluster.call_api(cluster.coordinators[0], endpoint, dimension="dst_port", **parameters)
            print(f"  {name}: {statuses[name]} {reply.get('detail', reply.get('total', ''))}")
        return statuses

    if set(send_requests().values()) != {200}:
        raise SetupError("a request failed before the removal")
    if not is_control:
        cluster.run_client_checked("fleet", "remove", "e1")
    cluster.kill_processes([process])
    for delay_seconds in (30, 60):
        time.sleep(delay_seconds)
        print(f"after another {delay_seconds} s:")
        statuses = send_requests()
    if statuses["top start, end"] != 200:
        raise SetupError("the range failed")
    return set(statuses.values()) != {200}


run_scenario(run_case, 1, "10m")
