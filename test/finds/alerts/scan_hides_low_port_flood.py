"""A flood of full TCP segments from random ports to low ports has no rule if the baseline has a scan of low ports (P105). Library: alerts.

10% of the baseline is small ACK packets to random ports below 1024. --control: the baseline has no scan.
"""
from harness import *
from nftables_check import measure_drops

IS_FLOOD = True
EPHEMERAL, UNPRIVILEGED, PRIVILEGED, ALL_PORTS = range(32768, 61000), range(1024, 65536), range(1, 1024), range(1, 65536)


def mix_ports(share, first, second, count=20000):
    return random.choices(first, k=round(share * count)) + random.choices(second, k=round((1 - share) * count))


def list_cases():
    """Return, by name, the pairs of source and destination ports of the baseline, and the pair of the rise."""
    baseline = [(EPHEMERAL, mix_ports(0 if IS_CONTROL else 0.1, PRIVILEGED, [443]))]
    return {"ports 1-1023": (baseline, (EPHEMERAL, PRIVILEGED)), "200 low ports": (baseline, (EPHEMERAL, random.sample(PRIVILEGED, 200))),
            "ports 1-500": (baseline, (EPHEMERAL, range(1, 501)))}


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
