#!/usr/bin/env python3
"""P30, P57: `top` and `changes` omit the largest system, and do not say that they may, if that owns the minority of a /24.

AS200 owns 198.51.100.192/26, and sends 50,000 of 51,000 packets. The two edges are on different shards.
--control: it owns the whole /24. Takes 1 minute.
"""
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
        changes = cluster.fetch_answer("changes", "-d", "customer", "--src-asn", 200, "--epoch", epoch + 1)
        print(changes)
        return has_bug or not IS_CONTROL and changes.get("max_omitted_difference", 0) < 40000


run_scenario(check_lists)
