#!/usr/bin/env python3
"""Checks every epoch by customer after a restore of the first shard that loses customer maps. Library: test/finds/operator.

Usage: check_lost_maps.py STEP... The steps follow a backup under the map Acme. A customer name sets that map, and =NAME repeats it.
"""
from operator_cluster import *

NAMES = ["Acme", "Bolt", "Cask"]


def run_steps(cluster, steps):
    """Return whether a complete answer has another count than the true one."""
    def set_map(name):
        rows = "".join(f"192.168.{index}.0/24,{other}\n" for index, other in enumerate(NAMES))
        (cluster.directory / "map.csv").write_text(f"prefix,customer\n{rows}172.16.0.0/16,{name}\n")
        result = cluster.run_client("customers", "set", "map.csv", "--format", "json")
        log_step("customers set", name, " ".join(result.stdout.split()), result.stderr.strip()[:200])
        return json.loads(result.stdout)["first_epoch"]

    def run_nft(rules):
        subprocess.run(["nft", rules], check=True)

    cluster.create_cluster(["a", "d"], *(["--retention", "30s"] if "--short-retention" in sys.argv else []))
    cluster.start_members("ad")
    cluster.wait_for_members("ad")
    dates = {set_map("Acme"): "Acme"}
    edges = {"r1": cluster.add_edge("e1", "r1", "--shard", 1)}
    if "--one-edge" not in sys.argv:
        edges["r0"] = cluster.add_edge("e0", "r0", "--shard", 0)
    first = cluster.wait_for_complete_epoch()
    cluster.create_backup("a", "0.backup")
    repeated_epochs = []
    for step in steps:
        log_step("step", step)
        if step in NAMES:
            epoch = set_map(step)
            dates[epoch] = step
            sleep_until(epoch + 1, 3)
        elif step[0] == "=":
            repeated_epochs.append(set_map(step[1:]))
        elif step.isdigit():
            time.sleep(int(step))
        elif step == "partition":
            run_nft(f"add table ip cut; add chain ip cut input {{ type filter hook input priority 0; }}; "
                    f"add rule ip cut input tcp dport {{ {cluster.get_port('a') + 2}, {cluster.get_port('d') + 2} }} reject with tcp reset")
        elif step == "reconnect":
            run_nft("delete table ip cut")
        elif step == "stop":
            cluster.stop_members("d")
        elif step == "start":
            cluster.start_members("d")
            cluster.wait_for_members("ad")
        elif step == "stop-first":
            cluster.stop_members("a", signal.SIGKILL)
        elif step == "start-alone":
            cluster.start_members("d")
        elif step == "backup":
            cluster.create_backup("a", "0.backup")
        elif step == "restore":
            cluster.stop_members(cluster.processes.keys() & {"a"}, signal.SIGKILL)
            cluster.restore_backup("a", "0.backup")
            cluster.start_members("a")
            cluster.wait_for_members("a")
        elif step == "confirm":
            cluster.run_client("fleet", "confirm")
        elif step == "force":
            cluster.run_client("fleet", "confirm", "--ignore-unknown")
        else:
            raise SetupError(f"unknown step {step}")
    time.sleep(20)
    is_wrong, wrong_epochs, marked_epochs = False, [], []
    for epoch in range(first, get_epoch() - 1):
        expected_name = dates[max(date for date in dates if date <= epoch)]
        is_between = repeated_epochs and min(repeated_epochs) <= epoch < max(repeated_epochs)
        parts = []
        for region, edge in edges.items():
            answer = cluster.fetch_json("count", "-d", "customer", *NAMES, "--epoch", epoch, "--region", region)
            if not answer:
                parts.append(f"{region} refused {cluster.last_error[:80]}")
                continue
            counts = {row["key"]: row["estimate"] for row in answer["results"] if row["estimate"]}
            is_bad = not answer["partial"] and not is_between and list(counts) != [expected_name]
            is_wrong |= is_bad
            wrong_epochs += [epoch] * is_bad
            is_unconfirmed = answer["coverage"].get("roster_unconfirmed")
            marked_epochs += [epoch] * bool(is_unconfirmed and region == "r1" and counts and list(counts) != [expected_name])
            reasons = [gap["reason"] for gap in answer["coverage"]["missing"]] + ["unconfirmed"] * bool(is_unconfirmed)
            parts.append(f"{region} {'PARTIAL' if answer['partial'] else 'Complete'} {reasons} {counts} sent {edge.sent_counts[epoch]}{' WRONG' * is_bad}")
        log_step(epoch % 1000, "true", expected_name, "|", " | ".join(parts))
    for epoch in wrong_epochs[:1] + marked_epochs[:1]:
        period = ["--start", format_time(epoch), "--end", format_time(epoch + 1), "--region", "r1"]
        for command in (["export"], ["series", "-d", "customer", "Acme"], ["top", "-d", "customer"], ["top", "-d", "dst_port", "--customer", "Acme"],
                        ["top", "-d", "customer+dst_port"], ["changes", "-d", "customer"], ["percentile", "Acme"], ["top", "-d", "dst_port"]):
            result = cluster.run_client(*command, *period, check=False)
            log_step(epoch % 1000, command, "exit", result.returncode, result.stdout, result.stderr)
    return is_wrong


if __name__ == "__main__":
    run_scenario(lambda cluster: run_steps(cluster, [step for step in sys.argv[1:] if not step.startswith("--")]))
