#!/usr/bin/env python3
"""An alert that Alertmanager has accepted must not be repeated as a late one if Alertmanager fails just after that delivery.

Four edges flood at once. The receiver accepts the first post with a firing alert, and replies 503 until the alerts have cleared.
--control: it fails 3 s after that post instead. Libraries: record and known. Takes 2 minutes.
"""
from cluster import run_scenario, wait_until
from scan_support import *


def run_steps(cluster, is_control):
    firings, outage = {}, {"start": float("inf")}

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            alerts = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            is_down = time.time() >= outage["start"]
            for alert in [] if is_down else alerts:
                if not alert["annotations"]["resolution"]:
                    if not firings:
                        outage["start"] = time.time() + 3 * is_control
                    firings.setdefault(alert["annotations"]["id"], alert)
            self.send_response(503 if is_down else 200)
            self.send_header("Content-Length", "0")
            self.end_headers()

        def log_message(self, *_):
            pass

    port = int(os.environ["FIRST_PORT"]) + 80
    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler).serve_forever, daemon=True).start()
    names = [f"fra-{index}" for index in range(4)]
    for name in names:
        cluster.enroll_edge(name, "fra", 0)

    def start_edges(batch_packets):
        edges = []
        for index, name in enumerate(names):
            edges.append(cluster.start_edge(name, index + 1, batch_packets))
            time.sleep(0.025)
        return edges

    edges = start_edges(20)
    set_rules(cluster, f"http://127.0.0.1:{port}", [RULE | {"name": name, "edge": name, "key": "1000", "above": 10000} for name in names])
    time.sleep(20)
    for batch_packets, epoch_count in ((60000, 3), (20, 4)):
        sleep_until((get_epoch() + 1) * 10 - 0.5)
        cluster.kill_processes(edges)
        edges = start_edges(batch_packets)
        time.sleep(epoch_count * 10 - 5)
    wait_until("the alerts have cleared", lambda: all(alert.get("resolution") or alert.get("noticed_at") for alert in read_state(cluster)["alerts"]))
    delivered = {alert["labels"]["alertname"] for alert in firings.values()}
    outage["start"] = float("inf")
    time.sleep(5)
    repeated = {alert["labels"]["alertname"] for alert in firings.values() if alert["labels"].get("late")}
    print("delivered on time:", sorted(delivered), "delivered late:", sorted(repeated))
    return bool(delivered & repeated)


run_scenario(run_steps, shard_count=1, retention="30m")
