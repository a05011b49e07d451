#!/usr/bin/env python3
"""P13, P26, P117: a shard that is cut off from the first answers reads of the catalog from its stale copy, with exit code 0 and no mark.

With --rotate, the check is P65: `fleet rotate` exits with 0, and that shard goes on accepting the revoked token.
--control: no partition. Library: test/finds/record. Takes 1.5 minutes.
"""
import sys
import time

from cluster import get_epoch, run_scenario, sleep_until


def run_steps(cluster, is_control):
    def set_customers(*rows):
        (cluster.directory / "map.csv").write_text("\n".join(["prefix,customer", *rows, ""]))
        cluster.run_client_checked("customers", "set", "--confirm", "map.csv")

    set_customers("172.16.0.0/24,acme")
    cluster.enroll_edge("sin-1", "sin", 1)
    cluster.start_edge("sin-1", 1, 1000)
    sleep_until((get_epoch() + 2) * 10 + 4)
    if not is_control:
        cluster.partition_coordinators(cluster.list_members(0), cluster.list_members(1))
    if "--rotate" in sys.argv:
        print(cluster.run_client_checked("fleet", "rotate", "sin-1", "--output-directory", "rotated").strip())
        first_epoch = get_epoch()
        time.sleep(40)
        acknowledged = [event["epoch"] - first_epoch for event in cluster.read_events("sin-1") if event["kind"] == "resolved" and event["epoch"] >= first_epoch]
        print(f"epochs acknowledged with the revoked token, counted from the rotation: {acknowledged}")
        return bool(acknowledged)
    cluster.enroll_edge("fra-9", "fra", 0)
    set_customers("172.16.0.0/24,acme", "172.16.1.0/24,globex")
    (cluster.directory / "contract.yaml").write_text("fleet: {min_packets: 12345}\n")
    cluster.run_client_checked("contract", "set", "contract.yaml")
    time.sleep(20)
    has_bug = False
    for arguments, expected_text in (["fleet", "list"], "fra-9"), (["region", "list"], "fra"), (["customers", "export"], "globex"), (["contract", "show"], "12345"):
        for member in cluster.coordinators[0], cluster.list_members(1)[0]:
            result = cluster.run_client(*arguments, "--url", f"http://127.0.0.1:{member.port}")
            print(f"{' '.join(arguments)} on {member.name}: exit={result.returncode} has {expected_text}={expected_text in result.stdout} stderr={result.stderr.strip()!r}")
            has_bug |= result.returncode == 0 and expected_text not in result.stdout
    return has_bug


run_scenario(run_steps, shard_count=2, retention="30m")
