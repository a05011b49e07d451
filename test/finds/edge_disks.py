"""An edge's disk is full, read-only, stalled or unreadable."""
import ctypes
import fcntl
import os
import pathlib
import signal
import socket
import struct
import time
import uuid

from harness import (LIBC, PEAK_FLAGS, case, fill_disk, freeze_disk, get_epoch, mount_disk, read_log, run_shell, sleep_until,
                     start_thread, wait_until, write_file)

SECTOR_BYTES = 4096
# These numbers are those of x86-64.
SYS_PREAD64, SYS_FSYNC, SYS_SECCOMP, PR_SET_NO_NEW_PRIVS = 17, 74, 317, 38
SECCOMP_IOCTL_NOTIF_RECV, SECCOMP_IOCTL_NOTIF_SEND = 0xC0502100, 0xC0182101


def supervise_joining_edge(cluster, name, end_epoch):
    """Act as Restart=always with RestartSec=1."""
    while get_epoch() < end_epoch:
        if name not in cluster.processes or cluster.has_exited(name):
            cluster.start_edge(name, joins=True)
        time.sleep(1)


def start_failing_spool(cluster, name, system_call):
    """Fail each such call on the spool of an edge with EIO, until the process strace is stopped."""
    cluster.start_process("strace", "strace", "-f", "-qq", "-p", cluster.processes[name].pid, "-P", os.path.abspath(f"data-{name}/spool"),
                          "-e", f"trace={system_call}", "-e", f"inject={system_call}:error=EIO")


def start_intercepted_edge(cluster, name, system_call, handle_call):
    """Pass each system_call to handle_call(pid, descriptor, offset), which may block, and returns an errno or 0 to execute it."""
    def install_filter():
        instructions = [(0x20, 0, 0, 0), (0x15, 0, 1, system_call), (6, 0, 0, 0x7FC00000), (6, 0, 0, 0x7FFF0000)]
        code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *instruction) for instruction in instructions))
        LIBC.prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)
        # The flags are NEW_LISTENER and WAIT_KILLABLE_RECV.
        socket.send_fds(child, [b"x"], [LIBC.syscall(SYS_SECCOMP, 1, 8 | 32, struct.pack("HP", len(instructions), ctypes.addressof(code)))])

    def answer_call(request):
        request_id, pid, _, _, _, _, descriptor, _, _, offset, _, _ = struct.unpack("QIIiIQ6Q", request)
        error_number = handle_call(pid, descriptor, offset)
        fcntl.ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, struct.pack("QqiI", request_id, 0, -error_number, error_number == 0))

    def receive_calls():
        while True:
            try:
                fcntl.ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, request := bytearray(80))
                start_thread(answer_call, request)
            except OSError:
                time.sleep(0.01)

    parent, child = socket.socketpair()
    cluster.start_edge(name, preexec_fn=install_filter)
    listener = socket.recv_fds(parent, 1, 1)[1][0]
    start_thread(receive_calls)


@case()
def edge_starts_and_reports_on_a_full_or_read_only_disk(cluster):
    cluster.start()
    for name in "full", "read-only":
        cluster.enroll_edge(name, *PEAK_FLAGS)
        mount_disk(f"data-{name}", "4m")
    cluster.start_edge("read-only")
    time.sleep(12)
    cluster.stop_processes("read-only", signal_number=signal.SIGKILL)
    fill_disk("data-full")
    run_shell("mount -o remount,ro data-read-only")
    cluster.start_edge("full")
    cluster.start_edge("read-only")
    cluster.expect_exact(get_epoch() + 2)


@case()
def joined_edge_restarts_on_a_read_only_disk(cluster):
    cluster.start()
    mount_disk("data-host", "8m")
    cluster.create_join_token()
    cluster.start_edge("host", joins=True)
    cluster.wait_for_complete_epoch()
    cluster.stop_processes("host")
    run_shell("mount -o remount,ro data-host")
    first_epoch = get_epoch() + 2
    supervise_joining_edge(cluster, "host", first_epoch + 4)
    cluster.expect_exact(first_epoch, epoch_count=3)


@case()
def removed_host_on_a_read_only_disk_stays_missing(cluster):
    cluster.start()
    mount_disk("data-host", "8m")
    cluster.add_edge("e1")
    cluster.create_join_token()
    cluster.start_edge("host", joins=True)
    time.sleep(5)
    cluster.wait_for_complete_epoch()
    cluster.stop_processes("host")
    run_shell("mount -o remount,ro data-host")
    supervise_joining_edge(cluster, "host", get_epoch() + 2)
    cluster.run_client("fleet", "remove", "host")
    first_epoch = get_epoch() + 1

    def expect_partial_epochs():
        for epoch in range(first_epoch, first_epoch + 3):
            answer = cluster.count_packets(epoch)
            assert answer["partial"], f"epoch {epoch} is complete without the host: {answer}"

    supervise_joining_edge(cluster, "host", first_epoch + 4)
    expect_partial_epochs()
    run_shell("mount -o remount,rw data-host")
    supervise_joining_edge(cluster, "host", get_epoch() + 3)
    expect_partial_epochs()


@case()
def reboot_after_a_read_only_disk_withdraws_no_acknowledged_summary(cluster):
    """The edge starts in a partition, so it holds its summaries, and cannot record their acknowledgements."""
    cluster.start()
    heal = cluster.cut_off_edges()
    mount_disk("data-e1", "64m")
    cluster.add_edge("e1")
    first_epoch = get_epoch() + 2
    sleep_until(first_epoch + 3, 3)
    cluster.stop_processes("e1", signal_number=signal.SIGKILL)
    run_shell("mount -o remount,ro data-e1")
    cluster.start_edge("e1")
    heal()
    time.sleep(15)
    cluster.expect_exact(first_epoch, epoch_count=3)
    cluster.stop_processes("e1")
    write_file("boot_id", f"{uuid.uuid4()}\n")
    run_shell("mount -o remount,rw data-e1 && mount --bind boot_id /proc/sys/kernel/random/boot_id")
    cluster.start_edge("e1")
    time.sleep(15)
    cluster.expect_exact(first_epoch, epoch_count=3)


@case()
def edge_with_a_stalled_disk_follows_two_moves_of_its_region(cluster):
    def expect_counts():
        epoch = get_epoch() - 1
        cluster.expect_exact(epoch, "--edge", "e1")
        cluster.expect_exact(epoch, "--edge", "e1", dimension="src_port", keys=[40000])

    cluster.start("a", shard_count=3)
    mount_disk("data-e1", "64M", is_ext4=True)
    wait_until(lambda: cluster.run_client("fleet", "add", "e1", "--region", "fra", "--shard", 0, *PEAK_FLAGS, check=False).returncode == 0, 30, "e1 is enrolled")
    cluster.start_edge("e1")
    time.sleep(33)
    expect_counts()
    with freeze_disk("data-e1"):
        for shard in 1, 2:
            cluster.run_client("region", "move", "fra", "--shard", shard)
            time.sleep(55)
            expect_counts()


@case()
def transient_read_error_at_the_start_keeps_the_spool(cluster):
    cluster.start()
    cluster.add_edge("e1")
    first_epoch = get_epoch() + 2
    sleep_until(first_epoch, 3)
    heal = cluster.cut_off_edges()
    sleep_until(first_epoch + 3, 3)
    cluster.stop_processes("e1")
    cluster.start_edge("e1", prefix=("sh", "-c", 'sleep 2; exec "$@"', "sh"))
    start_failing_spool(cluster, "e1", "openat")
    wait_until(lambda: "INJECTED" in read_log("strace"), 10, "an open of the spool fails")
    time.sleep(2)
    cluster.stop_processes("strace")
    heal()
    time.sleep(22)
    cluster.stop_processes("e1")
    cluster.start_edge("e1")
    time.sleep(12)
    cluster.expect_exact(first_epoch, epoch_count=3)


@case()
def transient_read_error_in_a_backfill_keeps_the_spool(cluster):
    cluster.start()
    cluster.add_edge("e1")
    first_epoch = get_epoch() + 2
    sleep_until(first_epoch, 2)
    heal = cluster.cut_off_edges()
    sleep_until(first_epoch + 5, 2)
    start_failing_spool(cluster, "e1", "pread64")
    time.sleep(1)
    heal()
    time.sleep(20)
    cluster.stop_processes("strace")
    assert "INJECTED" in read_log("strace"), "no read of the spool has failed"
    time.sleep(15)
    cluster.stop_processes("e1")
    cluster.start_edge("e1")
    time.sleep(15)
    cluster.expect_exact(first_epoch, epoch_count=5)


@case()
def host_joins_once_and_counts_while_its_disk_is_frozen(cluster):
    """The edge is killed before it can store its identity. Its third start has lost the runtime directory."""
    def start_host(runtime_directory):
        exporter = "--exporters", "192.0.2.1", "--sflow", f"127.0.0.1:{cluster.start_exporter('host').port}"
        cluster.start_edge("host", *exporter, "--runtime-directory", runtime_directory, joins=True)
        cluster.expect_exact(get_epoch() + 3)
        assert cluster.list_edges() == ["host"], f"the roster is {cluster.list_edges()}, expected the host once"

    cluster.start()
    mount_disk("data-host", "32M", is_ext4=True)
    cluster.create_join_token()
    with freeze_disk("data-host"):
        start_host("run")
        killed = cluster.processes.pop("host")
        killed.kill()
    killed.wait()
    start_host("run")
    assert not os.path.exists("run/identity"), "the identity is still staged"
    cluster.stop_processes("host")
    start_host("another-run")


@case(bad_sector={"system_call": SYS_PREAD64}, hung_fsync={"system_call": SYS_FSYNC})
def slow_disk_delays_no_summary(cluster, system_call):
    """A read of the spool's first sector fails after 7 s, a disk's usual limit, or each fsync from the second epoch on blocks."""
    def handle_call(pid, descriptor, offset):
        if system_call == SYS_FSYNC and get_epoch() >= start_epoch + 2:
            faults.append(pid)
            time.sleep(600)
        if system_call == SYS_PREAD64 and offset < SECTOR_BYTES and os.stat(f"/proc/{pid}/fd/{descriptor}").st_ino == inode:
            faults.append(pid)
            time.sleep(7)
            return 5  # EIO
        return 0

    cluster.start()
    # The spool of so few samples fits one sector.
    cluster.start_exporter("e1", samples_per_second=2)
    cluster.add_edge("e1")
    cluster.add_edge("e2")
    cluster.wait_for_complete_epoch()
    cluster.stop_processes("e1")
    spool = pathlib.Path("data-e1/spool")
    assert spool.stat().st_size <= SECTOR_BYTES, f"the spool has {spool.stat().st_size} bytes, expected one sector at most"
    os.truncate(spool, SECTOR_BYTES)
    faults, inode, start_epoch = [], spool.stat().st_ino, get_epoch()
    start_intercepted_edge(cluster, "e1", system_call, handle_call)
    for epoch in range(start_epoch + 4, start_epoch + 8):
        cluster.expect_exact(epoch)
    assert faults, "no call has had the fault"
