#!/usr/bin/env python3
"""P9, P5, P86, P17: damage to an edge's sflow-exporters.yaml must not make answers complete and short, or stop the edge.

Two exporters are learned. The second stops exporting, so the edge is degraded. The edge then restarts with
a new data directory (default), or with the bytes of the file zeroed (--corrupt).
--offline: it starts with the new data directory while every coordinator is paused, and an epoch of that outage is checked.
--move: its region moves to another shard before it starts again.
With --healthy, no exporter stops, and that epoch must be complete. --control: the file stays. Library: core. Takes 2 minutes.
"""
from cluster import *


def send_samples(port: int, agent: int, is_stopping: threading.Event) -> None:
    pack_words = lambda *values: struct.pack(f">{len(values)}I", *values)
    frame = bytes(12) + b"\x08\x00" + struct.pack(">BBHHHBBHI4B", 0x45, 0, 1000, 1, 0, 64, 6, 0, agent << 24, 203, 0, 113, 9)
    frame += struct.pack(">HHIIBBHHH", 40000, 443, 1, 1, 0x50, 0x10, 1000, 0, 0) + bytes(2)
    record = pack_words(1, 16 + len(frame), 1, 1018, 4, len(frame)) + frame
    sender, start_time = socket.socket(type=socket.SOCK_DGRAM), int(time.time()) + 1.05
    for sequence in range(1, 1 << 30):
        if is_stopping.wait(max(0, start_time + sequence / 10 - time.time())):
            return
        sample = pack_words(sequence, 1, 1, sequence, 0, 1, 2, 1) + record
        sender.sendto(pack_words(5, 1, 0xC0000200 + agent, 0, sequence, sequence * 100, 1, 1, len(sample)) + sample, ("127.0.0.1", port))


def check_restart() -> bool:
    is_moved = "--move" in sys.argv
    with Cluster(machines="a", shard_count=2) if is_moved else Cluster() as cluster:
        def read_answer(description: str, **parameters) -> dict:
            answer = cluster.fetch_answer("a", "top", dimension="dst_port", **parameters)[1]
            log_message(description, f"partial={answer['partial']} total={answer['total']}", answer["coverage"]["missing"], answer["coverage"]["degraded"])
            return answer

        cluster.start_coordinators()
        cluster.wait_until_ready()
        port, stop_events = cluster.first_port + 30, [threading.Event(), threading.Event()]
        if is_moved:
            require_result(wait_until(lambda: cluster.run_client("fleet", "add", "fra-1", "--region", "fra", "--shard", 0).returncode == 0, 30), "fleet add failed")
        else:
            cluster.enroll_edge("fra-1")
        cluster.start_sflow_edge("fra-1", port)
        for agent, event in enumerate(stop_events, 1):
            threading.Thread(target=send_samples, args=(port, agent, event), daemon=True).start()
        time.sleep(35)
        require_result(read_answer("both exporters:")["total"] > 190, "both exporters are not counted")
        is_healthy, is_offline = "--healthy" in sys.argv, "--offline" in sys.argv
        if not is_healthy:
            stop_events[1].set()
            time.sleep(25)
            require_result(read_answer("one exporter is silent:")["partial"], "the silent exporter is not marked")
        cluster.kill_processes("fra-1")
        path = cluster.directory / "data-fra-1/sflow-exporters.yaml"
        if not IS_CONTROL and "--corrupt" not in sys.argv:
            shutil.rmtree(path.parent)
        elif not IS_CONTROL:
            path.write_bytes(bytes(path.stat().st_size))
        if is_moved:
            require_result(cluster.run_client("region", "move", "fra", "--shard", 1).returncode == 0, "region move failed")
            time.sleep(35)
        for name in "abc" if is_offline else "":
            cluster.processes[name].send_signal(signal.SIGSTOP)
        edge = cluster.start_sflow_edge("fra-1", port)
        parameters = {"epoch": get_epoch() + 2} if is_offline else {}
        time.sleep(45)
        if is_offline:
            for name in "abc":
                cluster.processes[name].send_signal(signal.SIGCONT)
            time.sleep(35)
        answer = read_answer("after the restart:", **parameters)
        if edge.poll() is not None:
            log_message(f"the edge exited with {edge.returncode}:", cluster.read_log("fra-1").splitlines()[-1])
        return edge.poll() is not None or answer["partial"] == is_healthy


run_check(check_restart)
