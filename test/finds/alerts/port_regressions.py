#!/usr/bin/env python3
"""Rises of full TCP segments with wrong verdicts (P105). Library: test/finds/alerts.

Default: earlier clients on reserved ports read from 40 server ports, or write to 30 ports from 600. --control makes those ports unprivileged.
--rare: 0.25% of a service's clients, earlier ones too, have a privileged port, and the rest ports 1024 to 65535. --control: none has.
--floods: floods from random ports to ports that are not uniform, or on a proxy. --control: each is uniform on all ports of a web server.
"""
from harness import *
from nftables_check import measure_drops

IS_FLOOD = "--floods" in sys.argv
EPHEMERAL, UNPRIVILEGED, PRIVILEGED, ALL_PORTS = range(32768, 61000), range(1024, 65536), range(1, 1024), range(1, 65536)


def mix_ports(share, first, second, count=20000):
    return random.choices(first, k=round(share * count)) + random.choices(second, k=round((1 - share) * count))


def list_cases():
    """Return, by name, the pairs of source and destination ports of the baseline, and the pair of the rise."""
    web = [(EPHEMERAL, [443])]
    if IS_FLOOD:
        proxy = [(UNPRIVILEGED, [22, 80, 443, 443, 443]), ([8080], UNPRIVILEGED)]
        cases = {
            "list of 1,000 ports": (web, (EPHEMERAL, random.sample(PRIVILEGED, 150) + random.sample(range(1024, 10000), 550) + random.sample(range(10000, 65536), 300))),
            "ports 1-1023 and 8000-8999": (web, (EPHEMERAL, mix_ports(0.4, PRIVILEGED, range(8000, 9000)))),
            "sweep from 50000 through 0 to 14463": (web, (EPHEMERAL, [port % 65536 for port in range(50000, 80000)])),
            "all ports of a proxy": (proxy, (EPHEMERAL, ALL_PORTS)),
        }
        return {name: (web, (EPHEMERAL, ALL_PORTS)) if IS_CONTROL else case for name, case in cases.items()}
    if "--rare" in sys.argv:
        pairs = {"uploads": (mix_ports(0 if IS_CONTROL else 0.0025, PRIVILEGED, UNPRIVILEGED), [443])}
    else:
        offset = 5000 if IS_CONTROL else 0
        pairs = {"reads of reserved ports": (random.sample(range(49152, 61000), 40), range(offset + 700, offset + 1024)),
                 "writes to 30 services": (EPHEMERAL, range(offset + 600, offset + 630))}
    return {name: ([pair], pair) for name, pair in pairs.items()}


def build_segment(victim, ports, length, flags):
    return build_frame(build_packet(draw_client_address(), victim, TCP, random.choice(ports[0]), random.choice(ports[1]), length, flags))


def run(cluster):
    cluster.start_coordinators("a")
    exporter = cluster.start_edge("fra-001", sampling_rate=100)
    rises = {}
    for index, (name, (earlier_ports, added_ports)) in enumerate(list_cases().items()):
        victim = f"198.18.7.{index + 1}"
        exporter.add_flow([build_segment(victim, random.choice(earlier_ports), *random.choice([(52, ACK), (random.randrange(100, 900), ACK | PSH)])) for _ in range(2000)], 6000)
        rises[name] = victim, [build_segment(victim, added_ports, 1500, random.choice([ACK, ACK, ACK, ACK | PSH])) for _ in range(6000)]
    start = find_next_boundary() + 30.2
    for _, frames in rises.values():
        exporter.add_flow(frames, get_rate=lambda now: 60000 * (now >= start))
    cluster.set_alerts([], [{"name": "Flood", "dimension": "dst_addr", "above": 30000, "unit": "packets/s"}])
    sleep_until(start + 14)
    has_bug = False
    for name, (victim, frames) in rises.items():
        alert = wait_for_epoch_signature(cluster, victim)
        signature = alert["evidence"]["signature"]
        log(f"{name}:", signature["verdict"], signature["summary"][:130])
        if signature["verdict"] in ("attack", "unproved"):
            log("dropped shares:", measure_drops(cluster.run_client("alerts", "show", alert["id"], "--format", "nftables", "--unproved", check=True).stdout, {"added": frames[:300]}))
        has_bug |= (signature["verdict"] in ("attack", "unproved")) != IS_FLOOD
    return has_bug


run_scenario(run)
