#!/usr/bin/env python3
"""P105: 250 packets/s of UDP two minutes earlier make a UDP flood of 50,000 packets/s on a TCP-only server a flash crowd.

Each victim has 5,000 packets/s of HTTPS. The floods go to random ports, to port 80, or are 90% NTP reflection and 10% UDP to port 80.
--control leaves the earlier packets out.
"""
from harness import *

draw = random.randrange


def build_web(victim):
    length, flags = random.choices([(60, SYN), (52, ACK), (draw(100, 1400), ACK | PSH)], [5, 55, 40])[0]
    return build_packet(draw_client_address(), victim, TCP, draw(32768, 61000), 443, length, flags)


def build_random_ports(victim):
    return build_packet(draw_client_address(), victim, UDP, draw(1024, 65535), draw(1, 65535), draw(60, 1400))


def build_port_80(victim):
    return build_packet(draw_client_address(), victim, UDP, draw(1024, 65535), 80, 1000)


def build_mixture(victim):
    return build_packet(draw_client_address(), victim, UDP, 123, draw(32768, 61000), 468) if random.random() < 0.9 else build_port_80(victim)


def run_floods(cluster):
    cluster.start_coordinators("a")
    exporter = cluster.start_edge("fra-001", sampling_rate=50)
    cases = {"198.18.7.1": (build_random_ports, build_random_ports), "198.18.7.2": (build_port_80, build_port_80), "198.18.7.3": (build_port_80, build_mixture)}
    for victim in cases:
        exporter.add_flow([build_frame(build_web(victim)) for _ in range(3000)], 5000)
    cluster.set_alerts([], [{"name": "Flood", "dimension": "dst_addr", "above": 20000, "unit": "packets/s"}])
    cluster.wait_for_complete_epoch()
    start = find_next_boundary() + 131
    for victim, (build_probe, build_flood) in cases.items():
        if not IS_CONTROL:
            exporter.add_flow([build_frame(build_probe(victim)) for _ in range(3000)], get_rate=lambda now: 250 * (now < start - 110))
        exporter.add_flow([build_frame(build_flood(victim)) for _ in range(3000)], get_rate=lambda now: 50000 * (now >= start))
    sleep_until(start + 12)
    verdicts = []
    for victim, (_, build_flood) in cases.items():
        signature = wait_for_epoch_signature(cluster, victim)["evidence"]["signature"]
        log(build_flood.__name__, signature["verdict"], signature["summary"][:150])
        verdicts.append(signature["verdict"])
    return not verdicts or not set(verdicts) <= {"attack", "unproved"}


run_scenario(run_floods)
