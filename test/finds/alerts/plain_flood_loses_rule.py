#!/usr/bin/env python3
"""A web server gets a flood, over 130 s after its edge has started. It must get a rule (P105, P106).

Plain: the second pulse of a DNS reflection with replies of 400 to 540 bytes (512 without EDNS). --control leaves the first pulse out.
--retention: one UDP flood to port 80, on an edge with `sample_retention: 1m`. --control keeps the default.
Library: test/finds/alerts.
"""
from harness import *

VICTIM, HAS_RETENTION = "198.18.7.9", "--retention" in sys.argv


def run(cluster):
    cluster.start_coordinators("a")
    (cluster.directory / "edge.yaml").write_text("sample_retention: 1m" if HAS_RETENTION and not IS_CONTROL else "{}")
    exporter = cluster.start_edge("fra-001", sampling_rate=50, edge_flags=("--config", "edge.yaml"))
    draw_port = lambda: random.randrange(32768, 61000)
    exporter.add_flow([build_frame(build_packet(draw_client_address(), VICTIM, TCP, draw_port(), 443, random.randrange(52, 900))) for _ in range(3000)], 8000)
    draw_shape = (lambda: (draw_port(), 80, random.randrange(500, 1400))) if HAS_RETENTION else (lambda: (53, draw_port(), random.randrange(400, 541)))
    frames = [build_frame(build_packet(draw_client_address(), VICTIM, UDP, *draw_shape())) for _ in range(5000)]
    cluster.set_alerts([], [{"name": "Flood", "dimension": "dst_addr", "above": 30000, "unit": "packets/s"}])
    cluster.wait_for_complete_epoch()
    start, has_first_pulse = find_next_boundary() + 130, not HAS_RETENTION and not IS_CONTROL
    exporter.add_flow(frames, get_rate=lambda now: 60000 * (now >= start or has_first_pulse and now < start - 110))
    sleep_until(start)
    signature = wait_for_epoch_signature(cluster, VICTIM)["evidence"]["signature"]
    log(signature["verdict"], signature["summary"])
    return signature["verdict"] not in ("attack", "unproved")


run_scenario(run)
