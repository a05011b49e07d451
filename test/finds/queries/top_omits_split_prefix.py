#!/usr/bin/env python3
"""P30, P57: `top`, `changes` and alert rules omit the largest system, and do not say that they may, if that owns the minority of a /24.

AS200 owns 198.51.100.192/26, and sends 50,000 of 51,000 packets. The two edges are on different shards.
--control: it owns the whole /24. Takes 1 minute.
"""
import json

from cluster import IS_CONTROL, Cluster, build_flow, format_epoch, require, run_scenario, sleep_until
from mmdb import build_asn_database


def check_lists():
    owner = 200 if IS_CONTROL else 100
    database = build_asn_database({"198.51.100.0/25": owner, "198.51.100.128/26": owner, "198.51.100.192/26": 200, "198.51.101.0/24": 300})
    with Cluster(shard_count=2, machines="a", asn_database=database) as cluster:
        cluster.set_customers({"acme": "10.0.0.0/16"})
        for shard, (region, flow) in enumerate({"fra": build_flow(1000, source="198.51.101.1"), "sin": build_flow(50000, source="198.51.100.200")}.items()):
            cluster.run_admin_command("fleet", "add", f"{region}-1", "--region", region, "--shard", shard)
            cluster.start_edge(f"{region}-1", [flow])
        rules = [{"name": name, "dimension": "src_asn", "unit": "packets/s"} | fields for name, fields in {
            "Minority": {"key": "200", "above": 2000}, "AnySystem": {"above": 2000}, "Pulled": {"key": "200", "above": 2000, "filters": {"dst_port": "443"}}}.items()]
        (cluster.directory / "alerts.yaml").write_text(json.dumps({"rules": rules}))
        cluster.run_admin_command("alerts", "set", "alerts.yaml")
        epoch = cluster.wait_for_complete_epoch("-d", "customer") + 1
        sleep_until(epoch + 2, 4)
        has_bug = False
        for period in ("--epoch", epoch), ("--start", format_epoch(epoch), "--end", format_epoch(epoch + 2)):
            for key, *arguments in ("200", "-d", "src_asn"), ("acme", "-d", "customer", "--src-asn", 200), ("443+200", "-d", "dst_port+src_asn"):
                output = cluster.print_command("top", *arguments, *period).stdout
                answer = cluster.fetch_answer("top", *arguments, *period)
                require(not answer["partial"], "expected a complete answer")
                is_listed = any(row["key"] == key for row in answer["results"])
                has_bug |= is_listed == ("may omit" in output)
        sleep_until(epoch + 3, 8)
        cluster.print_command("alerts", "list")
        state = cluster.fetch_answer("alerts", "list")
        for rule in rules:
            is_firing = any(alert["rule"] == rule["name"] and alert["key"] == "200" for alert in state["alerts"])
            has_bug |= is_firing == ("/24" in state["evaluations"][rule["name"]].get("error", ""))
        has_bug |= any(alert["key"] == "100" and alert["lower"] > 0 for alert in state["alerts"])
        changes = cluster.fetch_answer("changes", "-d", "customer", "--src-asn", 200, "--epoch", epoch + 1)
        print(changes)
        return has_bug or not IS_CONTROL and changes.get("max_omitted_difference", 0) < 40000


run_scenario(check_lists)
