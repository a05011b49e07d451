#!/usr/bin/env python3
"""A shard is restored after both catalogs have been compacted. The roster must regain its lost changes, and answers must be complete and right.

400 days pass by a clock offset, and 256 changes then replace the oldest ones, among them a removal, by a snapshot.
Each shard is restored in turn from a backup of before that, and from one of after it. --control: no compaction. Takes 6 minutes.
"""
import shutil
import signal
import time

from clocks import use_offset
from cluster import get_epoch, run_scenario, sleep_until, wait_until

OFFSET_SECONDS, EPOCH_PACKET_COUNT = 400 * 86400, 8000


def run_steps(cluster, is_control):
    names = []

    def add_edge(region, shard):
        names.append(f"{region}-{len(names)}")
        cluster.enroll_edge(names[-1], region, shard)
        return cluster.start_edge(names[-1], len(names), 1000)

    def take_backups(label):
        for shard in 0, 1:
            cluster.run_checked("backup", cluster.directory / f"{label}-{shard}.backup", "--config", cluster.list_members(shard)[0].config_file)

    def has_snapshot(member):
        return any(b'"is_snapshot":true' in path.read_bytes() for path in member.data_directory.rglob("*") if path.is_file())

    def is_answer_right(label):
        is_right = True
        for shard in 0, 1:
            status, answer = cluster.call_api(cluster.list_members(shard)[0], "top", dimension="dst_port")
            is_right &= status == 200 and not answer["partial"] and answer["total"] == EPOCH_PACKET_COUNT * len(names)
            print(label, shard, status, answer.get("detail") or (answer["partial"], answer["total"], answer["coverage"]["expected_count"], answer["coverage"].get("missing")))
        return is_right

    processes = [add_edge("fra", 0), add_edge("sin", 1), add_edge("fra", 0)]
    sleep_until((get_epoch() + 3) * 10 + 4)
    cluster.kill_processes(processes)
    cluster.run_client_checked("fleet", "remove", names.pop())
    cluster.kill_coordinators(cluster.coordinators, signal.SIGTERM)
    use_offset(cluster, OFFSET_SECONDS)
    cluster.start_coordinators(cluster.coordinators)
    cluster.wait_until_healthy()
    for index, name in enumerate(names, 1):
        cluster.start_edge(name, index, 1000)
    time.sleep(70)
    take_backups("before")
    for number in range(256 * (not is_control)):
        cluster.run_client_checked("fleet", "update", names[0], "--peak-packet-rate", 1_000_000 + number)
    if not is_control:
        wait_until("both shards have a snapshot", lambda: all(has_snapshot(cluster.list_members(shard)[0]) for shard in (0, 1)), 20)
    take_backups("after")
    has_bug = False
    for label, shard in ("after", 0), ("after", 1), ("before", 0), ("before", 1):
        add_edge(f"lost{len(names)}", shard)
        time.sleep(3)
        members = cluster.list_members(shard)
        cluster.kill_coordinators(members)
        for member in members:
            shutil.rmtree(member.data_directory)
        cluster.run_checked("restore", cluster.directory / f"{label}-{shard}.backup", "--config", members[0].config_file, "--accept-data-loss")
        cluster.start_coordinators(members)
        cluster.activate_copies()
        cluster.wait_until_healthy()
        time.sleep(15)
        cluster.run_client_checked("fleet", "confirm")
        sleep_until((get_epoch() + 2) * 10 + 5)
        has_bug |= not is_answer_right(f"{label}-{shard}")
    return has_bug


run_scenario(run_steps, shard_count=2, retention="30s")
