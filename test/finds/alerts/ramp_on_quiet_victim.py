#!/usr/bin/env python3
"""NTP reflections ramp up over 20 s on victims that have only a little TCP traffic. Some get the verdict inseparable and no rule.

Each flood begins at another offset in its epoch. --control: each flood is a step, 5 s into its epoch.
"""
from harness import *

VICTIM_COUNT, RAMP_SECONDS, PEAK_RATE, SAMPLING_RATE = 20, 20, 300000, 1000


def run(cluster):
    cluster.start_coordinators("a")
    exporter = cluster.start_edge("fra-001", sampling_rate=SAMPLING_RATE)
    victims = [f"198.18.7.{index + 1}" for index in range(VICTIM_COUNT)]
    for victim in victims:
        exporter.add_flow([build_frame(build_packet(draw_client_address(), victim, TCP, random.randrange(32768, 61000), 443, random.randrange(52, 1400))) for _ in range(200)], 5000)
    cluster.set_alerts([], [{"name": "Flood", "dimension": "dst_addr", "above": 100000, "unit": "packets/s"}])
    cluster.wait_for_complete_epoch()
    first_start, offsets = find_next_boundary() + 130, {}  # Each flood then has the oldest baseline.
    for index, victim in enumerate(victims):
        offsets[victim] = 5 if IS_CONTROL else index / 2
        start = first_start + index % 4 * EPOCH_SECONDS + offsets[victim]
        frames = [build_frame(build_packet(draw_client_address(), victim, UDP, 123, random.randrange(1024, 65535), 468)) for _ in range(500)]
        exporter.add_flow(frames, get_rate=lambda now, start=start: (start <= now < start + 45) * PEAK_RATE * (1 if IS_CONTROL else min((now - start) / RAMP_SECONDS, 1)))
    sleep_until(first_start + 100)
    history = cluster.fetch_json("alerts", "history", "--limit", 1000)
    records = history["firings"] if isinstance(history, dict) else history
    if len(records) != VICTIM_COUNT:
        raise SetupError(f"{len(records)} firings for {VICTIM_COUNT} floods")
    refused = [record for record in records if record["evidence"]["signature"]["verdict"] not in ("attack", "unproved")]
    for record in refused:
        log(f"offset {offsets[record['key']]} s:", record["evidence"]["signature"]["summary"])
    log(f"{len(refused)} of {len(records)} floods have no rule")
    return bool(refused)


run_scenario(run)
