#!/usr/bin/env python3
"""P30: a full `top` or `changes` omits the minority of a split /24, unmarked, if that prefix itself has put the majority's row in the list.

AS200 owns 198.51.100.192/26 and sends 50,000 of 51,000 packets. AS100 owns the rest of the /24 and sends nothing. The limit is 1.
--control: the limit is 20. Library: queries/lib. Takes 1 minute.
"""
from cluster import IS_CONTROL, Cluster, build_flow, require, run_scenario, sleep_until
from mmdb import build_asn_database


def check_lists():
    database = build_asn_database({"198.51.100.0/25": 100, "198.51.100.128/26": 100, "198.51.100.192/26": 200, "198.51.101.0/24": 300})
    with Cluster(machines="a", asn_database=database) as cluster:
        cluster.enroll_edges("fra", "fra-1")
        steady = [build_flow(1000, source="198.51.101.1")]
        cluster.start_edge("fra-1", steady)
        epoch = cluster.wait_for_complete_epoch() + 2
        sleep_until(epoch, -3)
        cluster.set_traffic("fra-1", steady + [build_flow(50000, source="198.51.100.200")])
        sleep_until(epoch + 1, 5)
        has_bug = False
        for command, field in ("top", "may_omit_keys"), ("changes", "max_omitted_difference"):
            arguments = command, "-d", "src_asn", "--limit", 20 if IS_CONTROL else 1, "--epoch", epoch
            cluster.print_command(*arguments)
            answer = cluster.fetch_answer(*arguments)
            require(not answer["partial"] and answer["results"][0]["estimate"] > 40000, "expected a complete answer with the flood")
            has_bug |= not answer.get(field) and all(row["key"] != "200" for row in answer["results"])
        return has_bug


run_scenario(check_lists)
