#!/usr/bin/env python3
"""A host's failed starts leave no date, so the epochs with its traffic stay complete and short after it has joined.

Default: its disk is full while its shard is down for 25 s; the shard returns, and then the disk is repaired.
--syntax-error: its edge.yaml, whose data_directory is not $STATE_DIRECTORY, has a syntax error for 25 s, with no other fault.
The edge has the packaged unit's --runtime-directory, unless --without-runtime-directory is given.
--control: the default without the outage, or --syntax-error with the data_directory at $STATE_DIRECTORY.
"""
from capture_host import *

EDGE_COMMAND = ["edge", "--config", "host.yaml"] + ["--runtime-directory", "run"] * ("--without-runtime-directory" not in sys.argv)
HAS_SYNTAX_ERROR = "--syntax-error" in sys.argv


def scenario(cluster):
    cluster.create_cluster(["abc"]); cluster.start_members("abc"); cluster.wait_for_members("abc")
    cluster.add_edge("e1", "r1"); create_join_token(cluster, "r1")
    host, path, data = CaptureHost(cluster), cluster.directory / "host.yaml", cluster.directory / "data-host"
    text = path.read_text()
    os.environ["STATE_DIRECTORY"] = str(cluster.directory / "state" if HAS_SYNTAX_ERROR and not IS_CONTROL else data)  # As the unit sets it.
    if HAS_SYNTAX_ERROR:
        path.write_text(text + "balancers: [10.99.0.0/24\n")
    else:
        subprocess.run(f"mkdir {data} && mount -t tmpfs -o size=4m tmpfs {data} && fallocate -l 4m {data}/filler", shell=True, check=True)
    first_epoch = cluster.wait_for_complete_epoch() + 2
    sleep_until(first_epoch - 1, 7)
    has_outage = not HAS_SYNTAX_ERROR and not IS_CONTROL
    if has_outage:
        cluster.stop_members("abc")

    def fail_starts(end_time):  # This is Restart=always with RestartSec=1.
        while time.time() < end_time:
            result = cluster.run_command(*EDGE_COMMAND, check=False)
            time.sleep(1)
        log_step("edge exits with", result.returncode, result.stderr.strip()[-250:])
    threading.Timer(first_epoch * 10 + 2 - time.time(), host.send_packets, [1000]).start()
    fail_starts(first_epoch * 10 + 22)
    if has_outage:
        cluster.start_members("abc"); cluster.wait_for_members("abc")
    fail_starts(time.time() + 12)
    path.write_text(text); (data / "filler").unlink(missing_ok=True)
    cluster.start_process("host", *EDGE_COMMAND); time.sleep(7); cluster.wait_for_complete_epoch(); time.sleep(10)
    log_step(cluster.run_client("fleet", "list").stdout)
    answer = count_host_packets(cluster, first_epoch, first_epoch + 2)
    log_step("expected 1000 or partial; got", describe_answer(answer))
    cluster.stop_process("host"); subprocess.run(["umount", "-q", data])
    return not answer["partial"] and answer["results"][0]["upper"] < 1000


run_scenario(scenario)
