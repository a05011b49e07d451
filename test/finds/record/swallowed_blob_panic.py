#!/usr/bin/env python3
"""P15: a follower whose blob file has a corrupt footer must repair itself when a query reads it.

--control: no damage. Takes 2 minutes.
"""
import random
import socket
import struct
import threading
import time

from cluster import format_epoch, get_epoch, run_scenario, sleep_until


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
    epoch = get_epoch() + 2
    sleep_until(epoch * 10 + 9)
    leader = cluster.find_leader(0)
    follower = next(member for member in cluster.coordinators if member is not leader)
    sleep_until(epoch * 10 + 19)
    path = max(follower.data_directory.glob("current/state/*.blob"))
    with open(path, "r+b") as file:
        file.seek(-30, 2)
        footer = file.read(4)
        file.seek(-30, 2)
        file.write(footer if is_control else bytes(byte ^ 255 for byte in footer))
    sleep_until(epoch * 10 + 35)
    for _ in range(5):
        if follower.process.poll() is not None:
            print("the follower exited with", follower.process.poll())
            cluster.start_coordinators([follower])
            cluster.wait_until_healthy()
        replies = [cluster.call_api(follower, "top", dimension="src_prefix", **span) for span in ({"start": format_epoch(epoch), "end": format_epoch(epoch + 1)}, {"epoch": epoch})]
        print([(status, answer.get("detail")) for status, answer in replies], "set aside:", (follower.data_directory / "set-aside-1").exists(), "healthy:", cluster.is_healthy())
        time.sleep(8)
    print(*[line[:200] for line in (cluster.directory / f"{follower.name}.log").read_text().splitlines() if "panic serving" in line or "panic:" in line][:2], sep="\n")
    return any(status != 200 for status, _ in replies)


run_scenario(run_steps, shard_count=1, retention="30m")
