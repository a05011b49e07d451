#!/usr/bin/env python3
"""Tries the leads of the row Alerts on real processes. The argument is the lead: stall, late or share. It exits with 1 if the lead shows."""
from harness import *

VICTIM = "198.18.7.9"


def build_flood(victim=VICTIM):
    return [build_frame(build_packet(draw_client_address(), victim, UDP, 123, 5000, 468)) for _ in range(200)]


def list_notifications(manager):
    calls = [(alert["labels"]["alertname"], alert["status"], alert["labels"].get("late"), alert["labels"].get("loss")) for _, alert in manager.notifications]
    log("webhook calls (rule, status, late, loss):", calls)
    return calls


def try_stalled_seal(cluster, manager):
    """One fsync of the edge takes 15 s, and a later one 25 s, during a steady flood. The alert must not clear."""
    cluster.start_edge("fra-001").add_flow(build_flood(), 30000)
    cluster.set_alerts([manager.url], [{"name": "Flood", "dimension": "dst_addr", "above": 20000, "unit": "packets/s"}])
    wait_until(cluster.list_firing, 60, "no alert fires")
    for seconds in (15, 25):
        sleep_until(find_next_boundary() + 18)
        cluster.start_process("strace", "strace", "-f", "-p", cluster.processes["fra-001"].pid, "-e", "trace=fsync", "-e", f"inject=fsync:delay_enter={seconds}s")
        time.sleep(seconds + 2.5)
        cluster.stop_process("strace", signal.SIGINT)
    time.sleep(30)
    log([(point["partial"], point["total"]) for point in cluster.fetch_json("series", "--start", "140s")["points"]])
    return any(status == "resolved" for _, status, *_ in list_notifications(manager))


def try_late_epochs(cluster, manager):
    """During a partition, one edge has a flood of 50 s and another loses most datagrams. Each must fire a late alert."""
    flood, lossy = cluster.start_edge("fra-001").add_flow(build_flood()), cluster.start_edge("ams-001", "ams")
    lossy.add_flow(build_flood("198.18.9.9"), 15000)
    cluster.set_alerts([manager.url], [{"name": "Pushed", "dimension": "dst_port", "region": "fra", "for": "30s", "above": 20000, "unit": "packets/s"},
                                       {"name": "Pulled", "dimension": "dst_addr", "region": "fra", "for": "30s", "above": 20000, "unit": "packets/s"},
                                       {"name": "Loss", "dimension": "dst_port", "key": "443", "region": "ams", "above": 5000, "unit": "packets/s"}])
    cluster.wait_for_complete_epoch()
    start = find_next_boundary() + 10
    sleep_until(start - 3)
    subprocess.run(["nft", f"add table inet cut; add chain inet cut input {{ type filter hook input priority 0; }}; add rule inet cut input tcp dport {cluster.api_ports['a'] + 1} drop"], check=True)
    sleep_until(start)
    flood.rate, lossy.drop_share = 30000, 0.8
    sleep_until(start + 50)
    flood.rate, lossy.drop_share = 0, 0
    sleep_until(start + 85)
    subprocess.run(["nft", "delete table inet cut"], check=True)
    time.sleep(50)
    return {name for name, status, *_ in list_notifications(manager) if status == "firing"} != {"Pushed", "Pulled", "Loss"}


def try_rise_share(cluster, manager):
    """Each victim's traffic doubles, by a reflection and by more of its ordinary traffic. No rule can match over the reflection's share. The control has more samples."""
    exporter = cluster.start_edge("fra-001", sampling_rate=10 if IS_CONTROL else 100)
    shares = {f"198.18.7.{index + 1}": (0.7, 0.8, 0.85)[index % 3] for index in range(1 if IS_CONTROL else 9)}
    flows = {victim: exporter.add_flow([build_frame(build_packet(draw_client_address(), victim, TCP, random.randrange(32768, 61000), 443, random.randrange(100, 1400)))
                                        for _ in range(1000)], 10000) for victim in shares}
    cluster.set_alerts([], [{"name": "Flood", "dimension": "dst_addr", "above": 16000, "unit": "packets/s"}])
    cluster.wait_for_complete_epoch()
    sleep_until(find_next_boundary() + 30)
    for victim, share in shares.items():
        flows[victim].rate += 10000 * (1 - share)
        exporter.add_flow(build_flood(victim), 10000 * share)
    time.sleep(28)
    signatures = {victim: wait_for_epoch_signature(cluster, victim)["evidence"]["signature"] for victim in shares}
    for victim, signature in signatures.items():
        log(shares[victim], signature["verdict"], signature["summary"].partition("] ")[2])
    return any(signature["verdict"] in ("attack", "unproved") for signature in signatures.values())


def run(cluster):
    cluster.start_coordinators("a")
    return {"stall": try_stalled_seal, "late": try_late_epochs, "share": try_rise_share}[sys.argv[1]](cluster, Alertmanager(cluster, "alertmanager"))


run_scenario(run)
