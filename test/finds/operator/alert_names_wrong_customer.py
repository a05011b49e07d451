#!/usr/bin/env python3
"""After a restore, an alert fires for a customer that has no traffic, because a standing query's IDs are read under another map.

Library: test/finds/operator. Only Zulu has traffic. Two maps follow the backup: one adds Zulu, and the next Bolt. The shard is restored,
and the operator sets the current file, which gives Bolt the lost ID of Zulu. --control repeats both maps in their order.
"""
from operator_cluster import *

RULES = """rules:
  - {name: Any, dimension: customer, window: 1s, above: 2, unit: packets/s}
  - {name: Named, dimension: customer, key: IDLE, window: 1s, above: 2, unit: packets/s}
  - {name: Address, dimension: customer+dst_addr, above: 2, unit: packets/s}
"""


def scenario(cluster):
    def set_customers(*names):
        (cluster.directory / "customers.csv").write_text("prefix,customer\n" + "".join(f"{rows[name]},{name}\n" for name in names))
        log_step(cluster.run_client("customers", "set", "customers.csv", "--confirm").stdout.strip())

    def poll_alerts(seconds):
        deadline = time.time() + seconds
        while time.time() < deadline:
            alerts = (cluster.fetch_json("alerts", "list") or {}).get("alerts", [])
            current = sorted((alert["rule"], alert["key"], alert.get("state"), alert.get("resolution"), alert.get("partial")) for alert in alerts)
            if not states or states[-1] != current:
                states.append(current)
                log_step(current)
            time.sleep(0.3)

    busy, idle = "Zulu", "Bolt"
    rows, states = {"Acme": "172.16.9.0/24", busy: "172.16.1.0/24", idle: "172.16.8.0/24"}, []
    members = "a"
    cluster.create_cluster(list(members))
    cluster.start_members(members)
    cluster.wait_for_members(members)
    set_customers("Acme")
    cluster.add_edge("e1", "r0", "--shard", 0)
    (cluster.directory / "alerts.yaml").write_text(RULES.replace("IDLE", idle))
    cluster.run_client("alerts", "set", "alerts.yaml")
    cluster.wait_for_complete_epoch()
    cluster.create_backup("a", "0.backup")
    set_customers("Acme", "Zulu")
    set_customers("Acme", "Bolt", "Zulu")
    poll_alerts(22)
    cluster.stop_members(members, signal.SIGKILL)
    cluster.restore_backup("a", "0.backup")
    cluster.start_members("a")
    cluster.wait_for_members("a")
    log_step("restored")
    poll_alerts(15)
    sleep_until(get_epoch() + 1, 1)
    if IS_CONTROL:
        set_customers("Acme", "Zulu")
    set_customers("Acme", "Bolt", "Zulu")
    cluster.run_client("fleet", "confirm", "--ignore-unknown")
    poll_alerts(30)
    print(cluster.run_client("alerts", "history", check=False).stdout, cluster.run_client("alerts", "list", check=False).stdout)
    return any(alert[1].startswith(idle) or alert[0] == "Named" for state in states for alert in state)


run_scenario(scenario)
