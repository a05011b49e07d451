#!/usr/bin/env python3
"""After a restore and `fleet confirm`, the epochs of a host that joined and left since the backup are complete and short.

Library: test/finds/operator. Needs root for live capture on a veth pair. --control takes the backup after the host's leave.
"""
from operator_cluster import *


def scenario(cluster):
    subprocess.run("ip link add capture type veth peer name sender && sysctl -qw net.ipv6.conf.all.disable_ipv6=1 && ip link set capture up && ip link set sender up", shell=True, check=True)
    cluster.create_cluster(["abc"])
    cluster.start_members("abc")
    cluster.wait_for_members("abc")
    cluster.add_edge("e1", "static")
    cluster.run_client("fleet", "token", "create", "autoscaling", "--region", "burst", "--count", 10, "--expires-in", "24h", "--peak-packet-rate", 1000)
    (cluster.directory / "host.yaml").write_text("data_directory: data-host\njoin: {token_file: join-token.yaml, no_earlier_traffic: true, leave_file: stopping}\ncapture: {interface: capture}\n")
    sender = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    sender.bind(("sender", 0))
    frame = b"\xff" * 6 + b"\x02" + bytes(5) + b"\x08\x00" + struct.pack(">BBHHHBBH4B4B", 0x45, 0, 46, 1, 0, 64, 17, 0, 10, 9, 0, 1, 172, 16, 9, 9) + struct.pack(">HHHH", 40000, 2000, 26, 0) + bytes(18)

    def run_host():
        """Start a host, give it 1,000 packets, and let it leave. The machine's disk ends with it."""
        cluster.start_process("host", "edge", "--config", "host.yaml")
        time.sleep(7)
        for _ in range(1000):
            sender.send(frame)
            time.sleep(0.002)
        (cluster.directory / "stopping").touch()
        cluster.stop_process("host")
        (cluster.directory / "stopping").unlink()
        shutil.rmtree(cluster.directory / "data-host")
        sleep_until(get_epoch() + 1, 3)

    def count_region(stage):
        answer = cluster.fetch_json("count", "-d", "dst_port", 2000, "--region", "burst", "--start", format_time(first_epoch), "--end", format_time(end_epoch))
        log_step(stage, describe_answer(answer), cluster.last_error)
        return answer

    cluster.wait_for_complete_epoch()
    first_epoch = get_epoch()
    run_host()
    cluster.create_backup("a", "shard.backup")
    run_host()
    end_epoch = get_epoch()
    time.sleep(2)
    before = count_region("before the loss:")
    if not before or before["partial"] or before["total"] != 2000:
        raise SetupError("the region does not have a complete total of 2000")
    if IS_CONTROL:
        cluster.create_backup("a", "shard.backup")
    cluster.stop_members("abc", signal.SIGKILL)
    for member in "abc":
        shutil.rmtree(cluster.get_data_directory(member))
    cluster.restore_backup("a", "shard.backup")
    cluster.start_members("abc")
    cluster.wait_for_members("abc")
    count_region("unconfirmed:")
    log_step(cluster.run_client("fleet", "confirm").stdout.strip())
    time.sleep(12)
    after = count_region("confirmed:")
    log_step("fleet:", describe_answer(cluster.count_range(first_epoch, end_epoch)))
    return bool(after) and not after["partial"] and after["total"] < 2000


run_scenario(scenario)
