#!/usr/bin/env python3
"""P16, P17: a read error that passes, at an edge's start, deletes its intact spool.

An edge spools 3 epochs during a partition and is restarted. strace fails its accesses to the spool with EIO for 3 s
(SYSCALL, default openat; or pread64). As systemd would, the script restarts an edge that exits. The disk then works, the partition heals,
and the edge is restarted once more. --control: nothing fails. It needs strace.
"""
from known_cluster import *

SYSCALL = os.environ.get("SYSCALL", "openat")


def run_restart(cluster):
    cluster.create_cluster(["abc"])
    proxies = cluster.add_ingest_proxies("abc")
    cluster.start_and_wait("abc")
    edge = cluster.add_edge("e1", "r1")
    first_epoch = get_epoch() + 1
    sleep_until(first_epoch, 3)
    set_blocked(proxies, True)
    sleep_until(first_epoch + 3, 3)
    cluster.stop_process("e1")
    spool_path = cluster.directory / "data-e1/spool"
    log_step("spool bytes:", spool_path.stat().st_size)
    cluster.start_process("e1", "-c", 'sleep 1; exec "$@"', "sh", cluster.binary, "edge", "--data-directory", spool_path.parent,
                          "--exporters", "0.0.0.0/0", "--sflow", f"127.0.0.1:{edge.port}", "--credential", "credentials/e1.yaml", binary="sh")
    injection = [] if IS_CONTROL else ["-e", f"inject={SYSCALL}:error=EIO"]
    cluster.start_process("strace", "-f", "-qq", "-p", cluster.processes["e1"].pid, "-P", spool_path, "-e", f"trace={SYSCALL}", *injection, binary="strace")
    time.sleep(3)
    cluster.stop_process("strace")
    log_step("injected errors:", cluster.read_text("strace.log").count("INJECTED"))
    if cluster.processes["e1"].poll() is not None:
        log_step("the edge exited; restarting it")
        cluster.start_edge("e1")
    set_blocked(proxies, False)
    time.sleep(22)
    cluster.log_range("22 s after the fault", first_epoch, first_epoch + 3)
    cluster.stop_process("e1")
    cluster.start_edge("e1")
    time.sleep(12)
    answer = cluster.log_range("after another restart", first_epoch, first_epoch + 3)
    print("".join(line for line in cluster.read_text("e1.log").splitlines(True) if "spool" in line))
    return answer["partial"]


run_scenario(run_restart)
