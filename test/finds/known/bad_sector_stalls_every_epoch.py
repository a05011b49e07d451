#!/usr/bin/env python3
"""P17, P19: one bad sector among acknowledged records of the spool is read again in every epoch, and stalls the edge.

The first 4,096 bytes of the spool's inode fail with EIO after DELAY seconds (default 7, a disk's usual error recovery limit).
A seccomp listener injects that into the edge's pread64 calls. --control: the sector is readable.
--hang: instead, each fsync of the edge from its second epoch on blocks for 10 minutes.
"""
import ctypes
import fcntl

from known_cluster import *

DELAY, SECTOR_BYTES = float(os.environ.get("DELAY", "7")), 4096
IS_HANG = "--hang" in sys.argv
SYSCALL = 74 if IS_HANG else 17
NOTIF_RECV, NOTIF_SEND = 0xC0502100, 0xC0182101
libc = ctypes.CDLL(None, use_errno=True)


def install_filter(channel):
    """Send every SYSCALL of this process to a listener, whose descriptor goes to channel."""
    instructions = [(0x20, 0, 0, 0), (0x15, 0, 1, SYSCALL), (6, 0, 0, 0x7FC00000), (6, 0, 0, 0x7FFF0000)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *instruction) for instruction in instructions))
    libc.prctl(38, 1, 0, 0, 0)
    socket.send_fds(channel, [b"x"], [libc.syscall(317, 1, 8 | 32, struct.pack("HP", len(instructions), ctypes.addressof(code)))])


def answer_reads(listener, inode, failure_times):
    hang_epoch = get_epoch() + 2

    def answer_read(request):
        request_id, pid, _, _, _, _, descriptor, _, _, offset, _, _ = struct.unpack("QIIiIQ6Q", request)
        if IS_HANG and not IS_CONTROL and get_epoch() >= hang_epoch:
            time.sleep(600)
        is_bad = not IS_CONTROL and not IS_HANG and offset < SECTOR_BYTES and os.stat(f"/proc/{pid}/fd/{descriptor}").st_ino == inode
        if is_bad:
            failure_times.append(time.time())
            time.sleep(DELAY)
        fcntl.ioctl(listener, NOTIF_SEND, struct.pack("QqiI", request_id, 0, -5 if is_bad else 0, 0 if is_bad else 1))

    while True:
        request = bytearray(80)
        try:
            fcntl.ioctl(listener, NOTIF_RECV, request)
        except OSError:
            time.sleep(0.01)
            continue
        threading.Thread(target=answer_read, args=(request,), daemon=True).start()


def run_bad_sector(cluster):
    cluster.start_shards("abc")
    edge = cluster.add_edge("e1", "r1")
    cluster.add_edge("e2", "r1")
    cluster.wait_for_complete_epoch()
    cluster.stop_process("e1")
    spool_path, failure_times = cluster.directory / "data-e1/spool", []
    require(spool_path.stat().st_size <= SECTOR_BYTES, "the spool fits one sector")
    os.truncate(spool_path, SECTOR_BYTES)
    parent, child = socket.socketpair()
    with open(cluster.directory / "e1.log", "a") as output:
        cluster.processes["e1"] = subprocess.Popen(
            [cluster.binary, "edge", "--data-directory", "data-e1", "--exporters", "0.0.0.0/0", "--sflow", f"127.0.0.1:{edge.port}", "--credential", "credentials/e1.yaml"],
            cwd=cluster.directory, stdout=output, stderr=output, preexec_fn=lambda: install_filter(child))
    threading.Thread(target=answer_reads, args=(socket.recv_fds(parent, 1, 1)[1][0], spool_path.stat().st_ino, failure_times), daemon=True).start()
    first_epoch, partial_count = get_epoch() + 4, 0
    for epoch in range(first_epoch, first_epoch + 4):
        sleep_until(epoch + 1, 4)
        answer = cluster.count_edges()
        log_step("default answer:", describe_answer(answer))
        partial_count += answer["partial"]
    time.sleep(5)
    cluster.log_range("those epochs afterwards", first_epoch, first_epoch + 4)
    log_step("reads of the bad sector:", len(failure_times))
    print(cluster.read_text("e1.log")[-1200:])
    return partial_count > 0


run_scenario(run_bad_sector)
