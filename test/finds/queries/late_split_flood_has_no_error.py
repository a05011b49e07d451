#!/usr/bin/env python3
"""docs/geolocation.md: a rule "has an error while another attribution would fire it". A flood that is evaluated late gives neither an alert nor an error.

AS200 owns 198.51.100.192/26, and floods for two epochs while the coordinator is down. --control: it owns the whole /24. Library: queries/lib. Takes 2 minutes.
"""
import json
import time

from cluster import IS_CONTROL, Cluster, build_flow, require, run_scenario, sleep_until
from mmdb import build_asn_database


def check_rule():
    owner = 200 if IS_CONTROL else 100
    database = build_asn_database({"198.51.100.0/25": owner, "198.51.100.128/26": owner, "198.51.100.192/26": 200, "198.51.101.0/24": 300})
    with Cluster(machines="a", asn_database=database) as cluster:
        cluster.enroll_edges("fra", "fra-1")
        steady = [build_flow(1000, source="198.51.101.1")]
        cluster.start_edge("fra-1", steady)
        (cluster.directory / "alerts.yaml").write_text(json.dumps({"rules": [{"name": "Minority", "dimension": "src_asn", "unit": "packets/s", "key": "200", "above": 2000}]}))
        cluster.run_admin_command("alerts", "set", "alerts.yaml")
        epoch = cluster.wait_for_complete_epoch() + 2
        sleep_until(epoch, -3)
        cluster.kill_process("a.0")
        cluster.set_traffic("fra-1", steady + [build_flow(50000, source="198.51.100.200")])
        sleep_until(epoch + 2, -3)
        cluster.set_traffic("fra-1", steady)
        sleep_until(epoch + 4, 3)
        cluster.start_coordinator("a", 0)
        notices = set()
        while time.time() < (epoch + 8) * 10:
            time.sleep(0.3)
            if output := cluster.run_client("alerts", "list", "--format", "json").stdout:
                state = json.loads(output)
                notices |= {f"alert for {alert['key']}" for alert in state["alerts"]} | {state["evaluations"]["Minority"].get("error", "")}
        answer = cluster.fetch_answer("count", "-d", "src_asn", 200, "--epoch", epoch)
        require(not answer["partial"] and answer["results"][0]["upper"] > 40000, f"expected the flood in {answer}")
        print(answer["results"], notices)
        return not any("alert for" in notice or "/24" in notice for notice in notices)


run_scenario(check_rule)
