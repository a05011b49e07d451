#!/usr/bin/env python3
"""After the restart of an edge, an NTP reflection that begins late in an epoch gets no rule, although its edge has a baseline without it.

Default: the other, idle edge restarts 15 s before the alert's epoch, and the flood begins 2 s before that epoch.
--flooded: the flooded edge restarts 21 s before that epoch, and the flood begins 0.4 s before it.
--control leaves the restart out.
"""
from harness import *

VICTIM = "198.18.7.9"
RESTARTED_EDGE, RESTART_LEAD, FLOOD_LEAD = ("fra-001", 21, 0.4) if "--flooded" in sys.argv else ("fra-002", 15, 2)


def run(cluster):
    cluster.start_coordinators("a")
    exporter, _ = [cluster.start_edge(name, sampling_rate=50) for name in ("fra-001", "fra-002")]
    exporter.add_flow([build_frame(build_packet(draw_client_address(), VICTIM, TCP, random.randrange(32768, 61000), 443, random.randrange(52, 1400))) for _ in range(500)], 3000)
    cluster.set_alerts([], [{"name": "Flood", "dimension": "dst_addr", "above": 15000, "unit": "packets/s"}])
    cluster.wait_for_complete_epoch()
    boundary = find_next_boundary() + 30
    frames = [build_frame(build_packet(draw_client_address(), VICTIM, UDP, 123, random.randrange(1024, 65535), 468)) for _ in range(5000)]
    exporter.add_flow(frames, get_rate=lambda now: 28000 * (now >= boundary - FLOOD_LEAD))
    sleep_until(boundary - RESTART_LEAD)
    if not IS_CONTROL:
        cluster.stop_process(RESTARTED_EDGE, signal.SIGTERM)
        cluster.start_process(RESTARTED_EDGE)
    sleep_until(boundary + 25)
    print(cluster.run_client("count", "--dimension", "dst_addr", "--epoch", boundary // EPOCH_SECONDS - 2, VICTIM).stdout)
    signature = wait_for_epoch_signature(cluster, VICTIM)["evidence"]["signature"]
    log(f"verdict {signature['verdict']}, baseline {boundary // EPOCH_SECONDS - signature.get('baseline_epoch', 0)}: {signature['summary']}")
    return signature["verdict"] not in ("attack", "unproved")


run_scenario(run)
