#!/usr/bin/env python3
"""Eight web servers get the flood of testrules-2, four in each of two epochs. Each must get a rule (P105, P106).

--control: the floods have no PSH. Library: test/finds/alerts.
"""
from harness import *


def run(cluster):
    cluster.start_coordinators("a")
    exporter = cluster.start_edge("fra-001", sampling_rate=100)
    victims, start = [f"198.18.7.{index + 1}" for index in range(8)], find_next_boundary() + 30.2
    for index, victim in enumerate(victims):
        def build_segment(port, length, flags):
            return build_frame(build_packet(draw_client_address(), victim, TCP, random.randrange(32768, 61000), port, length, flags))
        exporter.add_flow([build_segment(443, *random.choice([(52, ACK), (random.randrange(100, 900), ACK | PSH)])) for _ in range(1500)], 5000)
        flood = [build_segment(random.randrange(1, 65535), 1440, ACK if IS_CONTROL else random.choice([ACK, ACK | PSH])) for _ in range(6000)]
        exporter.add_flow(flood, get_rate=lambda now, first=start + index // 4 * 10: 60000 * (now >= first))
    cluster.set_alerts([], [{"name": "Flood", "dimension": "dst_addr", "above": 20000, "unit": "packets/s"}])
    sleep_until(start + 24)
    verdicts = [wait_for_epoch_signature(cluster, victim)["evidence"]["signature"]["verdict"] for victim in victims]
    log(verdicts)
    return not verdicts or not set(verdicts) <= {"attack", "unproved"}


run_scenario(run)
