#!/usr/bin/env python3
"""testfeeds-1: a flood that ends while Alertmanager is unreachable notifies nobody, and leaves no error. Library: queries/lib.

A real Alertmanager is stopped for about 45 s, and started again.
The control restarts it after the flood instead.
"""
import http.server
import json
import shutil
import threading
import time

from cluster import IS_CONTROL, Cluster, build_flow, get_epoch, require, run_scenario, sleep_until

ALERTMANAGER = shutil.which("alertmanager") or "prometheus-alertmanager"
notifications = []


class Webhook(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        notifications.extend(json.loads(self.rfile.read(int(self.headers["Content-Length"])))["alerts"])
        self.send_response(200)
        self.end_headers()

    def log_message(self, *_):
        pass


def check_notification():
    with Cluster(machines="a") as cluster:
        port = cluster.first_port + 20
        threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", port + 1), Webhook).serve_forever, daemon=True).start()
        (cluster.directory / "alertmanager.yaml").write_text(
            "route: {receiver: page, group_by: [alertname, key], group_wait: 0s, group_interval: 1s}\n"
            f"receivers: [{{name: page, webhook_configs: [{{url: 'http://127.0.0.1:{port + 1}', send_resolved: true}}]}}]\n")

        def start_alertmanager():
            cluster.start_process("alertmanager", ALERTMANAGER, "--config.file=alertmanager.yaml", "--storage.path=alertmanager",
                                  f"--web.listen-address=127.0.0.1:{port}", "--cluster.listen-address=")

        start_alertmanager()
        cluster.enroll_edges("fra", "e1")
        quiet = [build_flow(1000)]
        cluster.start_edge("e1", quiet)
        (cluster.directory / "alerts.yaml").write_text(
            f"alertmanagers: ['http://127.0.0.1:{port}']\nrules: [{{name: Flood, dimension: src_prefix, above: 5000, unit: packets/s}}]\n")
        cluster.run_admin_command("alerts", "set", "alerts.yaml")
        cluster.wait_for_complete_epoch()
        epoch = get_epoch() + 1
        sleep_until(epoch, 5)
        if not IS_CONTROL:
            cluster.kill_process("alertmanager")
        cluster.set_traffic("e1", [build_flow(500_000)])
        sleep_until(epoch + 2, 5)
        cluster.set_traffic("e1", quiet)
        sleep_until(epoch + 5)
        print("during the outage:", cluster.fetch_answer("alerts", "list").get("delivery_error"))
        if IS_CONTROL:
            cluster.kill_process("alertmanager")
        start_alertmanager()
        time.sleep(45)
        require(len(cluster.fetch_answer("alerts", "history")) >= 1, "the flood fired no alert")
        cluster.print_command("alerts", "history")
        cluster.print_command("alerts", "list")
        print("notifications:", [(alert["status"], alert["labels"]["key"], alert["labels"].get("late")) for alert in notifications])
        return not notifications


run_scenario(check_notification)
