#!/usr/bin/env python3
"""A media server (RTP: ports 10000 to 20000, or with --one-port one length on one port) has an outage and then a crowd. The printed rule drops the whole service.

Plain: 1,000 packets/s, an outage of 25 s, then 61,000 packets/s. The oldest baseline shows the service.
--reboot: crowd_after_service_outage.py --reboot (10,000 packets/s, a crowd of 60,000) with this service in place of QUIC.
--control leaves the outage out. Library: test/finds/alerts.
"""
from harness import *
from nftables_check import measure_drops

SERVICE, IS_REBOOT, HAS_ONE_PORT = "198.18.7.9", "--reboot" in sys.argv, "--one-port" in sys.argv


def build_client_frame():
    port, length = (5004, 200) if HAS_ONE_PORT else (random.randrange(10000, 20000), random.choice([200, 1200, random.randrange(80, 1200)]))
    return build_frame(build_packet(draw_client_address(), SERVICE, UDP, random.randrange(32768, 61000), port, length))


def run(cluster):
    cluster.start_coordinators("a")
    exporter = cluster.start_edge("fra-001", sampling_rate=20)
    frames, rate = [build_client_frame() for _ in range(20000)], 10000 if IS_REBOOT else 1000
    clients = exporter.add_flow(frames, rate)
    cluster.set_alerts([], [{"name": "Flood", "dimension": "dst_addr", "above": 30000, "unit": "packets/s"}])
    cluster.wait_for_complete_epoch()
    crowd_start = find_next_boundary() + (40 if IS_REBOOT else 130)
    sleep_until(crowd_start - 25)
    if IS_REBOOT:
        cluster.stop_process("fra-001", signal.SIGTERM)
        cluster.start_process("fra-001")
        sleep_until(crowd_start - 21)
    clients.rate = rate * IS_CONTROL
    if IS_REBOOT:
        sleep_until(crowd_start - 9)
        clients.rate = rate
    sleep_until(crowd_start + 0.2)
    clients.rate = 61000
    alert = wait_for_epoch_signature(cluster, SERVICE)
    log(alert["evidence"]["signature"]["verdict"], alert["evidence"]["signature"]["summary"])
    shares = measure_drops(cluster.run_client("alerts", "show", alert["id"], "--format", "nftables", "--unproved", check=True).stdout, {"clients": frames[:1000]})
    log("dropped shares:", shares)
    return shares["clients"] >= 0.01


run_scenario(run)
