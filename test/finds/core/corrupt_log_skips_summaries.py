#!/usr/bin/env python3
"""P15, P9: a coordinator that replays a corrupt block of its log must not skip acknowledged summaries.

While c is down, a and b keep their logs and do not flush their states. Both are killed. A start of b alone
moves its log into a blob file, whose middle is then overwritten. With --control it stays intact. Takes 2 minutes.
"""
from cluster import *

EDGE_COUNT, EPOCH_COUNT = 4, 4


def check_replay() -> bool:
    with Cluster() as cluster:
        cluster.start_coordinators()
        cluster.wait_until_ready()
        udp_ports = [cluster.first_port + 40 + index for index in range(EDGE_COUNT)]
        for port in udp_ports:
            cluster.enroll_edge(f"edge-{port}")
            cluster.start_sflow_edge(f"edge-{port}", port)
        start_sflow_sender(udp_ports)

        def fetch_total(name: str, epoch: int):
            """Return the total of a complete answer, or None."""
            status, answer = cluster.fetch_answer(name, "top", dimension="dst_port", epoch=epoch)
            return answer["total"] if status == 200 and not answer["partial"] else None

        require_result(wait_until(lambda: fetch_total("a", get_epoch() - 1), 120), "no epoch is complete after 120 s")
        cluster.kill_processes("c")
        epochs = range(get_epoch() + 1, get_epoch() + 1 + EPOCH_COUNT)
        expected_totals = [require_result(wait_until(lambda: fetch_total("b", epoch), 40), f"epoch {epoch} is not complete") for epoch in epochs]
        cluster.kill_processes(*cluster.processes)
        cluster.start_coordinators("b")
        require_result(wait_until(lambda: cluster.fetch_metrics("b"), 40), "b has not started after 40 s")
        cluster.kill_processes("b")
        path = max(cluster.get_data_directory("b").glob("current/log/*.blob"))
        size = path.stat().st_size
        log_message(path.name, "has", size, "bytes")
        with open(path, "r+b") as blob_file:
            if not IS_CONTROL:
                blob_file.seek(size * 2 // 5)
                blob_file.write(b"\xa5" * (size * 2 // 5))
        cluster.start_coordinators()
        cluster.wait_until_ready()
        totals = {}

        def has_all_totals() -> bool:
            totals.update({name: [fetch_total(name, epoch) for epoch in epochs] for name in cluster.ports})
            return all(actual == expected_totals for actual in totals.values())

        is_intact = wait_until(has_all_totals, 30)
        log_message("expected", expected_totals, "got", totals, "set aside:", (cluster.get_data_directory("b") / "set-aside-1").exists())
        require_result(totals["a"] == expected_totals, "the intact coordinator does not answer")
        return not is_intact


run_check(check_replay)
