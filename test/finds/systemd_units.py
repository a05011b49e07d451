"""systemd runs the packaged units as process 1 of a container, which needs overlayfs and a cgroup2 mount.

The container has the case's network namespace, and an overlay of /usr. Its edge joins with a token, and captures wire0.
"""
import contextlib
import os
import pathlib
import subprocess
import tempfile
import time

from harness import CHECKOUT, EPOCH_SECONDS, case, fill_disk, get_epoch, list_missing, mount_disk, run_shell, sleep_until, wait_until, write_file

DRAIN_PACKET_COUNT, DRAIN_SECONDS = 600, 12
SENDER_SOURCE = """
import socket, sys, time
sender = socket.socket(type=socket.SOCK_DGRAM)
sender.bind(("", 443))
for _ in range(int(sys.argv[1])):
    sender.sendto(bytes(100), ("10.1.0.2", 40000))
    time.sleep(float(sys.argv[2]))
"""
DRAINING_SERVICE = f"ExecStart=/bin/sleep infinity\nExecStop=/usr/bin/python3 /etc/sender.py {DRAIN_PACKET_COUNT} {DRAIN_SECONDS / DRAIN_PACKET_COUNT}"
STEADY_SERVICE = "ExecStart=/usr/bin/python3 /etc/sender.py 1000000 0.05"
EDGE_CONFIG = ("data_directory: /var/lib/sketchmon/edge\ncapture: {interface: wire0, direction: both}\n"
               "join: {token_file: /etc/sketchmon/join-token.yaml, no_earlier_traffic: true, leave_file: /run/sketchmon-host-stopping}\n")
CONFIG_PATH, VOLUME_PATH = "root/etc/sketchmon/edge.yaml", "root/var/lib/sketchmon"
BOOT_SCRIPT = """set -e
mount --rbind root root
cd root
mount -t overlay overlay -o lowerdir="$PWD/../additions:/usr" usr
mount --bind ../units usr/lib/systemd/system
mount -t tmpfs tmpfs usr/lib/systemd/system-generators
mount -t proc proc proc
mount --bind -o ro proc/sys proc/sys
mount -t sysfs -o ro sysfs sys
mount -t cgroup2 cgroup2 sys/fs/cgroup
mount -t bpf bpf sys/fs/bpf
mount -t tmpfs -o mode=755 tmpfs run
mount -t tmpfs -o mode=755 tmpfs dev
cp -a /dev/null /dev/zero /dev/full /dev/random /dev/urandom /dev/tty dev
mkdir dev/pts dev/shm
mount -t devpts -o newinstance,ptmxmode=666 devpts dev/pts
ln -s pts/ptmx dev/ptmx
pivot_root . mnt
umount -l /mnt
exec setpriv --bounding-set -sys_boot,-sys_module,-sys_time,-sys_rawio env -i container=test /lib/systemd/systemd --unit multi-user.target
"""


def build_root(cluster, traffic_service):
    """Start the cluster, and write the container's files. Of the machine's units, it has only the targets, the journal and those that end a shutdown."""
    cluster.start("a")
    cluster.create_link()
    cluster.create_join_token()
    run_shell("mkdir -p units/multi-user.target.wants additions/bin && mkdir root && cd root && mkdir -p usr proc sys dev run mnt etc/sketchmon var/lib var/log/journal && "
              "mkdir -m 1777 tmp var/tmp && for name in bin sbin lib lib64; do ln -s usr/$name $name; done")
    run_shell(f"cp {cluster.binary} additions/bin/sketchmon && cp {CHECKOUT}/deploy/systemd/* units && cp join-token.yaml root/etc/sketchmon && "
              "ln -s ../sketchmon-edge.service ../traffic.service ../systemd-journal-flush.service units/multi-user.target.wants")
    run_shell(f"cd /lib/systemd/system && cp -L *.target systemd-poweroff.service systemd-reboot.service systemd-journald.s* systemd-journal-flush.service {os.getcwd()}/units")
    for path, text in {
        "root/etc/machine-id": "1" * 32 + "\n",
        "root/etc/os-release": "ID=test\n",
        "root/etc/passwd": "root:x:0:0::/:/bin/sh\nsketchmon-edge:x:990:990::/var/lib/sketchmon/edge:/bin/false\n",
        "root/etc/group": "root:x:0:\nsketchmon-edge:x:990:\n",
        "root/etc/systemd/journald.conf": "[Journal]\nStorage=persistent\nReadKMsg=no\nAudit=no\n",
        "root/etc/systemd/system/sketchmon-edge.service.d/traffic.conf": "[Unit]\nBefore=traffic.service\n",
        "root/etc/sender.py": SENDER_SOURCE,
        "units/traffic.service": f"[Service]\n{traffic_service}\n",
        CONFIG_PATH: EDGE_CONFIG,
        "boot.sh": BOOT_SCRIPT,
    }.items():
        write_file(path, text)


def build_steady_host(cluster, has_package_directory=True):
    """The host sends 20 packets/s from its boot. An idle edge beside it makes an answer without the host complete."""
    build_root(cluster, STEADY_SERVICE)
    cluster.create_link(1)
    cluster.enroll_edge("idle")
    cluster.start_edge("idle", "--interface", "wire1", "--direction", "both")
    if has_package_directory:
        run_shell(f"install -d -m 1771 {VOLUME_PATH}")


@contextlib.contextmanager
def boot_container(cluster):
    """Run the container in a new child of this process's cgroup, and write its journal to journal.log."""
    mount_point = run_shell("findmnt --noheadings --first-only --types cgroup2 --output TARGET").strip()
    own_path = pathlib.Path("/proc/self/cgroup").read_text().split("0::")[1].strip()
    cgroup = pathlib.Path(tempfile.mkdtemp(prefix="sketchmon-test-", dir=mount_point + own_path))
    cgroup.chmod(0o755)
    cluster.start_process("container", "sh", "-c", f"echo $$ >{cgroup}/cgroup.procs && exec unshare --pid --mount --uts --ipc --cgroup --kill-child sh boot.sh")
    try:
        yield
    finally:
        (cgroup / "cgroup.kill").write_text("1")
        wait_until(lambda: "populated 0" in (cgroup / "cgroup.events").read_text(), 30, "the container's processes end")
        run_shell(f"find {cgroup} -depth -type d -delete")
        subprocess.run("journalctl --directory root/var/log/journal --output short-precise --no-pager >>journal.log", shell=True)


def run_in_container(cluster, command):
    parent = cluster.processes["container"].pid
    init_process = pathlib.Path(f"/proc/{parent}/task/{parent}/children").read_text().strip()
    return run_shell(f"nsenter --target {init_process} --all sh -c '{command}'")


def shut_down(cluster, target="poweroff"):
    run_in_container(cluster, f"systemctl --no-block start {target}.target")
    cluster.processes["container"].wait(120)


def count_egress(cluster, epoch):
    return cluster.count_packets(epoch, "--direction", "egress")


def expect_host(cluster, is_counted):
    """Check a whole epoch in which the steady host sends about 200 packets."""
    epoch = get_epoch() + 2
    sleep_until(epoch)
    run_in_container(cluster, "systemctl is-active traffic")
    answer = count_egress(cluster, epoch)
    if is_counted:
        assert not answer["partial"] and answer["total"] >= 100, f"expected the host's packets, got {answer}"
    else:
        assert set(list_missing(answer)) - {"idle"}, f"expected the host to be missing, got {answer}"


@case(poweroff={}, reboot={"target": "reboot"}, after_a_restart={"earlier_command": "restart"}, after_a_stop={"earlier_command": "stop"})
def shutdown_counts_the_draining_service_and_leaves(cluster, target="poweroff", earlier_command=None):
    """After a stop of the edge, the leave unit leaves, and the service's epochs are partial instead."""
    def wait_for_edges():
        sleep_until(get_epoch() + 3, 1)
        assert len(edges := cluster.list_edges()) == 1, f"the edges are {edges}, expected one"
        return edges

    build_root(cluster, DRAINING_SERVICE)
    with boot_container(cluster):
        first_edges, first_epoch = wait_for_edges(), get_epoch()
        if earlier_command:
            run_in_container(cluster, f"systemctl {earlier_command} sketchmon-edge")
            sleep_until(first_epoch + 2, 1)
            assert cluster.list_edges() == first_edges, f"the {earlier_command} of the service has changed the roster"
        start_time = time.time()
        shut_down(cluster, target)
    last_epoch, is_stopped, total = get_epoch(), earlier_command == "stop", 0
    sleep_until(last_epoch + 3, 4)
    assert not cluster.list_edges(), "the host has not left"
    for epoch in range(first_epoch, last_epoch + 3):
        result = cluster.run_client("count", 443, "--dimension", "dst_port", "--direction", "egress", "--epoch", epoch, check=False)
        is_refused = "no edge was enrolled" in result.stderr
        answer = {} if is_refused else count_egress(cluster, epoch)
        total += answer.get("total", 0)
        if epoch * EPOCH_SECONDS < start_time + DRAIN_SECONDS:
            assert answer.get("partial") == is_stopped, f"epoch {epoch} has the answer {answer}, expected partial={is_stopped}"
        assert is_refused or epoch <= last_epoch, f"epoch {epoch} follows the shutdown, and expects an edge: {answer}"
    assert total == (0 if is_stopped else DRAIN_PACKET_COUNT), f"{total} of {DRAIN_PACKET_COUNT} packets were counted"
    if target == "reboot":
        with boot_container(cluster):
            assert wait_for_edges() != first_edges, "the next boot has the same edge"


@case()
def unit_creates_a_usable_parent_of_the_data_directory(cluster):
    build_steady_host(cluster, has_package_directory=False)
    with boot_container(cluster):
        expect_host(cluster, is_counted=True)


@case()
def host_is_counted_although_its_data_volume_fails_to_mount(cluster):
    build_steady_host(cluster)
    write_file("units/var-lib-sketchmon.mount", "[Mount]\nWhere=/var/lib/sketchmon\nWhat=/etc/corrupt.img\nType=tmpfs\nOptions=nofail,size=invalid\n")
    run_shell("ln -s ../var-lib-sketchmon.mount units/multi-user.target.wants")
    with boot_container(cluster):
        expect_host(cluster, is_counted=True)


@case(full={"is_full": True}, read_only={"is_full": False})
def host_that_boots_on_an_unwritable_volume_is_missing(cluster, is_full):
    build_steady_host(cluster)
    mount_disk(VOLUME_PATH, "4m")
    fill_disk(VOLUME_PATH) if is_full else run_shell(f"mount -o remount,ro {VOLUME_PATH}")
    with boot_container(cluster):
        expect_host(cluster, is_counted=False)


@case(full={"is_full": True}, read_only={"is_full": False})
def joined_edge_restarts_on_an_unwritable_volume(cluster, is_full):
    build_steady_host(cluster)
    mount_disk(VOLUME_PATH, "4m")
    with boot_container(cluster):
        expect_host(cluster, is_counted=True)
        run_in_container(cluster, "systemctl stop sketchmon-edge")
        fill_disk(VOLUME_PATH) if is_full else run_shell(f"mount -o remount,ro {VOLUME_PATH}")
        run_in_container(cluster, "systemctl start sketchmon-edge")
        expect_host(cluster, is_counted=True)


@case()
def host_with_a_misspelled_data_directory_leaves(cluster):
    build_steady_host(cluster)
    write_file(CONFIG_PATH, EDGE_CONFIG.replace("data_directory", "data_dir"))
    with boot_container(cluster):
        expect_host(cluster, is_counted=False)
        shut_down(cluster)
    answer = count_egress(cluster, get_epoch() + 2)
    assert not answer["partial"], f"the host has not left: {answer}"


@case()
def failed_start_before_a_leave_does_not_date_the_next_join(cluster):
    build_steady_host(cluster)
    with boot_container(cluster):
        epoch = get_epoch() + 1
        sleep_until(epoch + 1, 2)
        write_file(CONFIG_PATH, EDGE_CONFIG.replace("wire0", "absent0"))
        run_in_container(cluster, "systemctl restart sketchmon-edge; sleep 2; systemctl stop traffic sketchmon-edge; "
                                  "touch /run/sketchmon-host-stopping; systemctl stop sketchmon-edge-leave")
        assert not (answer := count_egress(cluster, epoch + 3))["partial"], f"the host has not left: {answer}"
        write_file(CONFIG_PATH, EDGE_CONFIG)
        run_in_container(cluster, "systemctl start sketchmon-edge traffic")
        sleep_until(epoch + 5, 4)
        assert len(cluster.list_edges()) == 2, "the host has not joined again"
        assert not (answer := count_egress(cluster, epoch + 3))["partial"], f"the join is dated before its start: {answer}"
