"""The edge of a joining host cannot start, and the host must be missing meanwhile."""
import os
import pathlib
import time

from harness import build_udp_frame, case, fill_disk, get_epoch, list_missing, mount_disk, sleep_until, write_file

JOIN = "join:\n  token_file: join-token.yaml\n  name: NAME\n  no_earlier_traffic: true\n  leave_file: stopping\n"
CONFIG = "data_directory: data-NAME\n" + JOIN + "capture:\n  interface: wire0\n"
REFUSED_CONFIGS = {
    "unknown-key": CONFIG + "spool_size: 1\n",
    "repeated-key": CONFIG + "metrics:\n  listen: 127.0.0.1:7699\nmetrics:\n  listen: 127.0.0.1:7698\n",
    "repeated-capture": CONFIG + "capture:\n  interface: wire0\n",
    "repeated-nested": CONFIG + "  interface: wire0\n",
    "repeated-join-key": CONFIG.replace("  name:", "  no_earlier_traffic: true\n  name:"),
    "prefix-first": "balancers: [192.0.2.1]\n" + CONFIG,
    "direction-first": "capture: {interface: wire0, direction: all}\ndata_directory: data-NAME\n" + JOIN,
    "duration-first": "sample_retention: 15\n" + CONFIG,
    "size-first": "spool_bytes: 256MiB\n" + CONFIG,
    "scalar-capture": "capture: wire0\ndata_directory: data-NAME\n" + JOIN,
    "boolean": CONFIG.replace("traffic: true", "traffic: maybe"),
    "second-document": CONFIG + "---\nspool_bytes: 9000000\n",
    "exporter-first": "sflow: {exporters: [switch1]}\n" + CONFIG,
    "packaged-credential": "credential_file: absent.yaml\n" + CONFIG,
}
OTHER_USER = "setpriv", "--reuid=990", "--regid=990", "--clear-groups"
EDGE_COMMAND = "edge", "--config", "host.yaml"


def start_fleet(cluster, machines="a"):
    """Start a cluster with the edge e1, and write host.yaml for a host that captures wire0."""
    cluster.start(machines)
    cluster.add_edge("e1")
    cluster.create_join_token()
    cluster.create_link()
    write_file("host.yaml", CONFIG.replace("NAME", "host"))


def repeat_failed_starts(cluster, end_time, *flags, prefix=()):
    """Act as Restart=always with RestartSec=1, while the host has traffic."""
    sender = cluster.open_frame_sender()
    while time.time() < end_time:
        assert cluster.run_command(*EDGE_COMMAND, *flags, check=False, prefix=prefix).returncode == 1, "expected the start to fail"
        for _ in range(20):
            sender.send(build_udp_frame(2000))
        time.sleep(1)


def expect_missing_host(answer):
    assert answer["partial"] and any(name.startswith("host") for name in list_missing(answer)), f"expected the host to be missing, got {answer}"


@case()
def host_with_any_refused_configuration_is_enrolled(cluster):
    start_fleet(cluster)
    for name, text in REFUSED_CONFIGS.items():
        for _ in range(2):
            result = cluster.run_command("edge", "--config", write_file(f"{name}.yaml", text.replace("NAME", name)), check=False)
            assert result.returncode == 1, f"{name}.yaml gives the exit code {result.returncode}, expected 1"
    hidden_names = set(REFUSED_CONFIGS) - set(cluster.list_edges())
    assert not hidden_names, f"the roster lacks {hidden_names}"


@case()
def host_whose_data_directory_belongs_to_another_user_is_missing(cluster):
    start_fleet(cluster)
    os.chmod("join-token.yaml", 0o644)
    os.mkdir("data-host", 0o700)
    epoch = cluster.wait_for_complete_epoch() + 2
    repeat_failed_starts(cluster, (epoch + 1) * 10, prefix=(*OTHER_USER, "--inh-caps=+bpf,+net_admin", "--ambient-caps=+bpf,+net_admin"))
    expect_missing_host(cluster.count_packets(epoch))


@case(full_disk_in_an_outage={"has_syntax_error": False, "flags": ("--runtime-directory", "run")},
      full_disk_in_an_outage_with_default_directory={"has_syntax_error": False, "flags": ()},
      syntax_error={"has_syntax_error": True, "flags": ("--runtime-directory", "run")},
      syntax_error_with_default_directory={"has_syntax_error": True, "flags": ()})
def join_is_dated_from_a_start_that_left_no_record_in_the_data_directory(cluster, has_syntax_error, flags):
    start_fleet(cluster, "abc")
    text = pathlib.Path("host.yaml").read_text()
    # The packaged unit sets this variable, which an edge uses if it cannot read its data_directory.
    os.environ["STATE_DIRECTORY"] = os.path.abspath("state" if has_syntax_error else "data-host")
    if has_syntax_error:
        write_file("host.yaml", text + "balancers: [10.99.0.0/24\n")
    else:
        mount_disk("data-host", "4m")
        filler = fill_disk("data-host")
    first_epoch = cluster.wait_for_complete_epoch() + 2
    sleep_until(first_epoch - 1, 7)
    if not has_syntax_error:
        cluster.stop_processes(*"abc")
    repeat_failed_starts(cluster, first_epoch * 10 + 22, *flags)
    if not has_syntax_error:
        cluster.start_coordinators()
        cluster.wait_until_ready()
    repeat_failed_starts(cluster, time.time() + 12, *flags)
    write_file("host.yaml", text)
    if not has_syntax_error:
        filler.unlink()
    cluster.start_process("host", cluster.binary, *EDGE_COMMAND, *flags)
    time.sleep(7)
    cluster.wait_for_complete_epoch()
    time.sleep(10)
    for epoch in first_epoch, first_epoch + 1:
        expect_missing_host(cluster.count_packets(epoch))


@case()
def container_is_missing_from_a_failed_start_in_an_outage(cluster):
    """The container has its own /dev/shm, and is started again whenever it exits."""
    start_fleet(cluster, "abc")
    mount_disk("data-host", "4m")
    fill_disk("data-host")
    first_epoch = cluster.wait_for_complete_epoch() + 2
    sleep_until(first_epoch - 1, 7)
    cluster.stop_processes(*"abc")
    container = 'unshare --pid --fork --kill-child --mount sh -c \'mount -t tmpfs shm /dev/shm && exec "$@"\' sh "$@"'
    cluster.start_process("host", "sh", "-c", f"while true; do {container}; sleep 1; done", "sh", cluster.binary, *EDGE_COMMAND)
    sleep_until(first_epoch + 2, 2)
    cluster.start_coordinators()
    cluster.wait_until_ready()
    time.sleep(20)
    for epoch in first_epoch, first_epoch + 1:
        expect_missing_host(cluster.count_packets(epoch))


@case()
def known_bug_another_user_who_reads_the_token_adds_a_refused_host(cluster):
    """Once this fails because the answer is complete, invert it and remove the known issue."""
    start_fleet(cluster)
    cluster.start_process("host", cluster.binary, *EDGE_COMMAND)
    time.sleep(7)
    os.chmod("join-token.yaml", 0o644)
    cluster.wait_for_complete_epoch()
    cluster.run_command(*EDGE_COMMAND, check=False, prefix=OTHER_USER)
    answer = cluster.count_packets(get_epoch() + 1)
    assert any("refused" in name for name in list_missing(answer)), f"expected a refused host to be missing, got {answer}"
