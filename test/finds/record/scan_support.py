"""Shared steps of the scripts about the scan of history's minutes. Libraries: record and known."""
import http.server
import json
import os
import threading
import time

from clocks import step_clock, use_offset
from cluster import format_time, get_epoch, sleep_until

RULE = {"dimension": "dst_port", "above": 1600, "unit": "packets/s"}


def start_receiver():
    """Start a mock of Alertmanager. Return its URL, and the first post of each firing alert by ID."""
    firings = {}

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            for alert in json.loads(self.rfile.read(int(self.headers["Content-Length"]))):
                if not alert["annotations"]["resolution"]:
                    firings.setdefault(alert["annotations"]["id"], alert | {"received_at": time.time()})
            self.send_response(200)
            self.send_header("Content-Length", "0")
            self.end_headers()

        def log_message(self, *_):
            pass

    port = int(os.environ["FIRST_PORT"]) + 80
    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler).serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{port}", firings


def set_rules(cluster, url, rules):
    (cluster.directory / "alerts.yaml").write_text(json.dumps({"alertmanagers": [url], "rules": rules}))
    cluster.run_client_checked("alerts", "set", "alerts.yaml")


def read_state(cluster):
    return json.loads(cluster.run_client("alerts", "list", "--format", "json").stdout or "{}")


def restart_with_offset(cluster, offset_seconds):
    cluster.kill_coordinators(cluster.coordinators)
    use_offset(cluster, offset_seconds)
    cluster.start_coordinators(cluster.coordinators)
    cluster.wait_until_healthy()


def replace_edge(cluster, process, name, index, batch_packets, epoch_count):
    cluster.kill_processes([process])
    process = cluster.start_edge(name, index, batch_packets)
    sleep_until((get_epoch() + epoch_count) * 10 + 4)
    return process


def advance_clocks(cluster, edges):
    """Advance every clock by 4 x 9 minutes."""
    for step in range(1, 5):
        for process in edges + [member.process for member in cluster.coordinators]:
            step_clock(process, 540 * step)
        time.sleep(22)
    use_offset(cluster, 2160)


def print_firings(label, firings):
    print(label, flush=True)
    for alert in list(firings.values())[:8]:
        print("  ", alert["labels"]["alertname"], alert["labels"].get("late"), alert["annotations"]["summary"], flush=True)


def print_minute(cluster, start):
    result = cluster.run_client("top", "-d", "dst_port", "--start", format_time(start), "--end", format_time(start + 60))
    print(result.stdout, result.stderr, flush=True)
