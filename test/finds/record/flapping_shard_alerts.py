#!/usr/bin/env python3
"""A shard that is paused for 3 s must cause no repeated alert, no lasting error and no late live alert. Library: record.

--retention VALUE sets the retention of both shards (30m). --unequal gives shard 0 one of 1m. --kill stops shard 1 for 25 s instead.
--aged advances all clocks by 16 minutes first. --control leaves shard 1 alone.
"""
import re
import signal
import sys

from cluster import run_scenario, wait_until
from scan_support import *


def list_errors(cluster):
    return {name: e["error"] for name, e in read_state(cluster).get("evaluations", {}).items() if "error" in e}


def run_steps(cluster, is_control):
    if "--unequal" in sys.argv:
        cluster.kill_coordinators(cluster.coordinators)
        for member in cluster.list_members(0):
            member.config_file.write_text(re.sub(r"(?m)^retention:.*$", "", member.config_file.read_text()) + "retention: 1m\n")
        cluster.start_coordinators(cluster.coordinators)
        cluster.wait_until_healthy()
    if "--aged" in sys.argv:
        restart_with_offset(cluster, 0)
    url, firings = start_receiver()
    cluster.enroll_edge("fra-1", "fra", 0)
    cluster.enroll_edge("sin-1", "sin", 1)
    edge, other = cluster.start_edge("fra-1", 1, 20), cluster.start_edge("sin-1", 2, 20)
    pulling = RULE | {"dimension": "dst_port+src_port+packet_length"}
    rules = [RULE | {"name": "fleet"}, RULE | {"name": "fra", "region": "fra"}, RULE | {"name": "sin", "region": "sin"},
             pulling | {"name": "pull"}, pulling | {"name": "pull-fra", "region": "fra"}]
    set_rules(cluster, url, rules)
    wait_until("the rules are evaluated", lambda: sum(bool(e.get("first_epoch")) for e in read_state(cluster)["evaluations"].values()) == len(rules))
    edge = replace_edge(cluster, edge, "fra-1", 1, 60000, 2)
    edge = replace_edge(cluster, edge, "fra-1", 1, 20, 3 if "--aged" in sys.argv else 7)
    if "--aged" in sys.argv:
        for offset in (420, 840, 1260, 1680) if "--oldest" in sys.argv else (480, 960):
            for process in [edge, other] + [member.process for member in cluster.coordinators]:
                step_clock(process, offset)
            time.sleep(22)
        use_offset(cluster, offset)
    print_firings("before:", firings)
    earlier_errors, earlier_count = list_errors(cluster), len(firings)
    print("errors before:", earlier_errors, flush=True)
    members = cluster.list_members(1)
    if "--kill" in sys.argv and not is_control:
        cluster.kill_coordinators(members)
        time.sleep(25)
        cluster.start_coordinators(members)
        cluster.wait_until_healthy()
    for _ in range(0 if is_control or "--kill" in sys.argv else 2):
        for member in members:
            member.process.send_signal(signal.SIGSTOP)
        time.sleep(int(os.environ.get("PAUSE_SECONDS", 3)))
        print("revisions:", get_epoch(), read_state(cluster).get("revisions"), flush=True)
        for member in members:
            member.process.send_signal(signal.SIGCONT)
        time.sleep(6)
    time.sleep(20)
    errors, repeated_count = list_errors(cluster), len(firings) - earlier_count
    print("errors after:", errors, "repeated alerts:", repeated_count, flush=True)
    if "--short" in sys.argv:
        return repeated_count > 0 or errors != earlier_errors
    if not is_control:
        for member in members:
            member.process.send_signal(signal.SIGSTOP)
        time.sleep(2)
        for member in members:
            member.process.send_signal(signal.SIGCONT)
    firings.clear()
    start = time.time()
    replace_edge(cluster, other, "sin-1", 2, 60000, 3)
    print("live:", [(a["labels"]["alertname"], a["labels"].get("late"), round(a["received_at"] - start, 1)) for a in firings.values()], "phase", round(start % 10, 1))
    return repeated_count > 0 or errors != earlier_errors


run_scenario(run_steps, shard_count=2, retention=sys.argv[sys.argv.index("--retention") + 1] if "--retention" in sys.argv else "30m")
