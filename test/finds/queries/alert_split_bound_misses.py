#!/usr/bin/env python3
"""P1: the bounds of an alert on src_asn add a split prefix's estimate without its sampling error, and a `below` rule fires above its threshold.

Each of 20 systems sends 1,000 packets an epoch from its own /24, and 20,000 from its quarter of another.
--control: each system owns both /24s whole. Library: queries/lib. Takes 2 minutes.
"""
import json

from cluster import IS_CONTROL, Cluster, build_flow, require, run_scenario, sleep_until
from mmdb import build_asn_database

SYSTEMS, OWN_COUNT, SPLIT_COUNT, EPOCH_COUNT = range(1, 21), 1000, 20000, 6
TRUE_RATE = (OWN_COUNT + SPLIT_COUNT) / 10


def check_alert_bounds():
    networks, flows = {}, []
    for system in SYSTEMS:
        majority = system if IS_CONTROL else 999
        networks |= {f"11.{system}.0.0/24": system, f"11.{system}.1.0/25": majority, f"11.{system}.1.128/26": majority, f"11.{system}.1.192/26": system}
        flows += [build_flow(OWN_COUNT, source=f"11.{system}.0.1"), build_flow(SPLIT_COUNT, source=f"11.{system}.1.200")]
    with Cluster(machines="a", asn_database=build_asn_database(networks)) as cluster:
        cluster.enroll_edges("fra", "fra-1")
        cluster.start_edge("fra-1", flows)
        first_epoch = cluster.wait_for_complete_epoch() + 3
        sleep_until(first_epoch + 1, 3)
        common = {"dimension": "src_asn", "unit": "packets/s"}
        rules = [common | {"name": "Above", "above": 50}] + [common | {"name": f"Below{system}", "key": str(system), "below": TRUE_RATE - 5} for system in SYSTEMS]
        (cluster.directory / "alerts.yaml").write_text(json.dumps({"rules": rules}))
        cluster.run_admin_command("alerts", "set", "alerts.yaml")
        alert_misses, count_misses, below_keys = [], [], set()
        for epoch in range(first_epoch + 1, first_epoch + 1 + EPOCH_COUNT):
            sleep_until(epoch + 1, 7)
            alerts = cluster.fetch_answer("alerts", "list")["alerts"]
            below_keys |= {alert["key"] for alert in alerts if alert["rule"] != "Above"}
            above = [alert for alert in alerts if alert["rule"] == "Above" and alert["key"] != "999" and not alert["partial"]]
            alert_misses += [not alert["lower"] <= TRUE_RATE <= alert["upper"] for alert in above]
            answer = cluster.fetch_answer("count", "-d", "src_asn", *SYSTEMS, "--epoch", epoch)
            require(not answer["partial"], "expected a complete count")
            count_misses += [not row["lower"] <= 10 * TRUE_RATE <= row["upper"] for row in answer["results"]]
            print(epoch, [(alert["key"], round(alert["upper"])) for alert in above if alert["upper"] < TRUE_RATE])
        require(len(alert_misses) >= 80, f"only {len(alert_misses)} alerts were read")
        print(f"true rate {TRUE_RATE}: alerts miss it in {sum(alert_misses)} of {len(alert_misses)}, counts in {sum(count_misses)} of {len(count_misses)}")
        print(f"{len(below_keys)} of {len(SYSTEMS)} rules `below: {TRUE_RATE - 5}` have fired")
        return sum(alert_misses) > 0.12 * len(alert_misses)


run_scenario(check_alert_bounds)
