#!/usr/bin/env python3
"""P18, P15, P9: one unreadable file on the leader must not stop the shard's history.

strace makes the reads of one blob file of the leader fail with EIO, as a bad sector does. An edge then delivers
late summaries, and a follower is asked for their range. --control: no read fails. It needs strace. Takes 4 minutes.
"""
import random
import socket
import struct
import subprocess
import threading
import time

from cluster import SetupError, format_epoch, get_epoch, run_scenario, sleep_until


def send_samples(port):
    """Send 50 sFlow samples a second from random sources, so that history's tables are stored in blob files."""
    pack_words = lambda *values: struct.pack(f">{len(values)}I", *values)
    sender = socket.socket(type=socket.SOCK_DGRAM)
    for sequence in range(1, 1 << 30):
        time.sleep(0.02)
        frame = bytes(12) + b"\x08\x00" + struct.pack(">BBHHHBBHI4B", 0x45, 0, 1000, 1, 0, 64, 6, 0, random.randrange(1 << 24, 100 << 24), 203, 0, 113, 9)
        frame += struct.pack(">HHIIBBHHH", 40000, 443, 1, 1, 0x50, 0x10, 1000, 0, 0) + bytes(2)
        sample = pack_words(sequence, 1, 1, sequence, 0, 1, 2, 1, 1, 16 + len(frame), 1, 1018, 4, len(frame)) + frame
        sender.sendto(pack_words(5, 1, 0xC0000201, 0, sequence, sequence * 20, 1, 1, len(sample)) + sample, ("127.0.0.1", port))


def run_steps(cluster, is_control):
    port = cluster.first_port + 71
    cluster.enroll_edge("sin-1", "sin", 0)
    cluster.start_process("sin-1", [cluster.binary, "edge", "--credential", cluster.directory / "credentials-sin-1/sin-1.yaml",
                                    "--data-directory", cluster.directory / "data-sin-1", "--exporters", "0.0.0.0/0", "--sflow", f"127.0.0.1:{port}"])
    threading.Thread(target=send_samples, args=(port,), daemon=True).start()
    cluster.enroll_edge("fra-1", "fra", 0)
    edge = cluster.start_edge("fra-1", 1, 1000)
    epoch = (get_epoch() + 8) // 6 * 6
    sleep_until(epoch * 10 + 2)
    heal = cluster.start_partition({edge: cluster.coordinators})
    sleep_until(epoch * 10 + 39)
    leader = cluster.find_leader(0)
    follower = next(member for member in cluster.coordinators if member is not leader)
    path = max(leader.data_directory.glob("current/state/*.blob"))
    injection = [] if is_control else ["-e", "inject=pread64:error=EIO"]
    tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-p", str(leader.process.pid), "-P", path, "-e", "trace=pread64", *injection])
    cluster.processes.append(tracer)
    sleep_until(epoch * 10 + 75)
    if tracer.poll() is not None and leader.process.poll() is None:
        raise SetupError(f"strace exited with {tracer.returncode}")
    heal()
    for _ in range(9):
        time.sleep(10)
        status, answer = cluster.call_api(follower, "top", dimension="src_prefix", region="fra", start=format_epoch(epoch), end=format_epoch(epoch + 6))
        print("follower:", status, answer.get("coverage", {}).get("missing"), "leader", getattr(cluster.find_leader(0), "name", None), "was", leader.name, "exit code", leader.process.poll())
    resolved = {event["epoch"] for event in cluster.read_events("fra-1") if event["kind"] == "resolved"}
    print("acknowledged:", resolved >= set(range(epoch, epoch + 6)), "healthy:", cluster.is_healthy())
    print(*[line[:300] for line in (cluster.directory / f"{leader.name}.log").read_text().splitlines() if "input/output" in line][-2:], sep="\n")
    return status != 200 or answer["partial"]


run_scenario(run_steps, shard_count=1, retention="30s")
