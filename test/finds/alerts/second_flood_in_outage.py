#!/usr/bin/env python3
"""A flood that ends while Alertmanager is down must be notified, also if its key has a delivered late alert. Library: alerts.

Flood 1 ends in a short outage of Alertmanager, and is notified late. Flood 2, of the same key, ends in a second outage, of 11 minutes.
--control: flood 2 has another key. Takes 14 minutes.
"""
from harness import *


def run(cluster):
    cluster.start_coordinators("a")
    alertmanager = Alertmanager(cluster, "alertmanager")
    exporter = cluster.start_edge("fra-001")
    cluster.set_alerts([alertmanager.url], [{"name": "Flood", "dimension": "dst_port", "above": 5000, "unit": "packets/s"}])
    cluster.wait_for_complete_epoch()

    def send_flood(port, rate):
        start = find_next_boundary()
        exporter.add_flow([build_frame(build_packet("10.1.2.3", "198.18.7.9", UDP, 123, port, 468))], get_rate=lambda now: rate * (start <= now < start + 10))
        sleep_until(start + 30)

    cluster.stop_process("alertmanager", signal.SIGTERM)
    send_flood(5000, 20000)
    cluster.start_process("alertmanager")
    wait_until(lambda: alertmanager.notifications, 30, "flood 1 is not notified")
    time.sleep(5)
    cluster.stop_process("alertmanager", signal.SIGTERM)
    outage_start = time.time()
    send_flood(5001 if IS_CONTROL else 5000, 80000)
    log("unsent_ids:", cluster.fetch_json("alerts", "list").get("unsent_ids"))
    time.sleep(610)
    cluster.start_process("alertmanager")
    time.sleep(40)
    print(cluster.run_client("alerts", "list").stdout, cluster.run_client("alerts", "history").stdout)
    for at, alert in alertmanager.notifications:
        log(round(at - outage_start), alert["status"], alert["labels"].get("late"), alert["annotations"]["summary"])
    return not any(at > outage_start and float(alert["annotations"]["estimate"]) > 0 and alert["status"] == "firing" for at, alert in alertmanager.notifications)


run_scenario(run)
