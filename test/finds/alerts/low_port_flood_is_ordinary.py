#!/usr/bin/env python3
"""The flood of testrules-2 on destination ports 1 to 1023, 5000, 9000 and 65535. Each must get a rule (P105, P106).

--control: every flood has ports 1 to 65535. Library: test/finds/alerts.
"""
from harness import *

MAX_PORTS = [65535] * 4 if IS_CONTROL else [1023, 5000, 9000, 65535]


def run(cluster):
    cluster.start_coordinators("a")
    exporter = cluster.start_edge("fra-001", sampling_rate=100)
    victims, start = [f"198.18.7.{index + 1}" for index in range(4)], find_next_boundary() + 30.2
    for victim, max_port in zip(victims, MAX_PORTS):
        def build_segment(port, length, flags):
            return build_frame(build_packet(draw_client_address(), victim, TCP, random.randrange(32768, 61000), port, length, flags))
        exporter.add_flow([build_segment(443, *random.choice([(52, ACK), (random.randrange(100, 900), ACK | PSH)])) for _ in range(1500)], 5000)
        flood = [build_segment(random.randint(1, max_port), 1440, random.choice([ACK, ACK | PSH])) for _ in range(6000)]
        exporter.add_flow(flood, get_rate=lambda now: 60000 * (now >= start))
    cluster.set_alerts([], [{"name": "Flood", "dimension": "dst_addr", "above": 20000, "unit": "packets/s"}])
    sleep_until(start + 14)
    signatures = [wait_for_epoch_signature(cluster, victim)["evidence"]["signature"] for victim in victims]
    for max_port, signature in zip(MAX_PORTS, signatures):
        log(max_port, signature["verdict"], signature["summary"])
    return any(signature["verdict"] not in ("attack", "unproved") for signature in signatures)


run_scenario(run)
