"""Limits, signals and files of the coordinator's process and of the commands."""
import concurrent.futures
import os
import random
import re
import resource
import shutil
import signal
import socket
import subprocess
import time

from harness import FIRST_PORT, case, get_epoch, read_log


@case()
def api_clients_do_not_use_up_the_open_files(cluster):
    """Each coordinator may open 1,100 files, which exceeds the documented need, and gets 1,200 readers of events."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster.create()
    cluster.start_coordinators(prefix=("prlimit", "--nofile=1100"))
    cluster.wait_until_ready()
    cluster.start_exporter("e1", samples_per_second=1000)
    cluster.add_edge("e1")
    cluster.wait_for_complete_epoch()
    request = f"GET /api/v1/events HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {cluster.read_token('read')}\r\n\r\n".encode()
    connections = []
    for port in cluster.api_ports.values():
        for _ in range(1200):
            connections.append(socket.create_connection(("127.0.0.1", port)))
            connections[-1].sendall(request)
    time.sleep(90)
    for name in cluster.api_ports:
        assert not cluster.has_exited(name), f"coordinator {name} has exited: {read_log(name)[-500:]}"


@case()
def silent_connections_do_not_delay_a_stop(cluster):
    cluster.start()
    connections = [socket.create_connection(("127.0.0.1", cluster.api_ports["b"] + offset)) for offset in range(3)]
    time.sleep(1)
    cluster.processes["b"].terminate()
    assert cluster.processes["b"].wait(30) == 0, f"with {len(connections)} connections, the log ends with {read_log('b')[-500:]}"


@case()
def overlapping_and_killed_backups_harm_no_other_file(cluster):
    def repeat_backups(is_killed):
        while time.monotonic() < deadline:
            process = subprocess.Popen([cluster.binary, "backup", "shard", "--config", config], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
            if is_killed:
                time.sleep(random.uniform(0.01, 0.2))
                process.kill()
            error = process.communicate()[1]
            assert process.returncode <= 0, f"a backup exited with {process.returncode}: {error}"

    cluster.start("a")
    config = cluster.get_config_path("a")
    # These resemble the temporary files of a backup to the path "shard".
    names = [".shard202701092200", ".shard20270109220000", ".shard1799533200000", ".shard.202701092200", ".shard-202701092200", "shard202701092200"]
    for name in names:
        cluster.run_command("backup", name, "--config", config)
    deadline = time.monotonic() + 60
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        list(pool.map(repeat_backups, [True, False, False, False]))
    cluster.run_command("backup", "shard", "--config", config)
    assert all(map(os.path.exists, names)), f"the remaining files are {os.listdir()}, expected {names} among them"


@case()
def restore_by_the_manual_works_on_reissued_machines_with_a_new_address(cluster):
    """The steps are those of docs/recovery.md. Machine a is reissued last, so the others list its former address."""
    cluster.start()
    cluster.add_edge("e1")
    first_epoch = cluster.wait_for_complete_epoch() + 2
    cluster.run_command("backup", "shard.backup", "--config", cluster.get_config_path("a"))
    cluster.stop_processes(*"abc", signal_number=signal.SIGKILL)
    cluster.api_ports["a"] = FIRST_PORT + 9
    for machine in "b", "c", f"a=127.0.0.1:{cluster.api_ports['a']}":
        shutil.rmtree(f"cluster/{machine[0]}")
        cluster.run_command("init", "cluster", "--reissue", machine)
    cluster.run_command("restore", "shard.backup", "--config", cluster.get_config_path("a"), "--accept-data-loss")
    cluster.start_coordinators("a")
    time.sleep(3)
    cluster.run_client("recover", "activate", "--shards", 1)
    for path in map(cluster.get_config_path, "bc"):
        path.write_text(re.sub(r"^peers:\n( *- )", lambda match: f"{match[0]}127.0.0.1:{cluster.api_ports['a'] + 2}\n{match[1]}", path.read_text(), flags=re.M))
    cluster.start_coordinators("b", "c")
    cluster.wait_until_ready()
    cluster.run_client("fleet", "confirm", "--nothing-lost")
    time.sleep(35)
    cluster.expect_exact(first_epoch, epoch_count=get_epoch() - 1 - first_epoch)
