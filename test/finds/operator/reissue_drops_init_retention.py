#!/usr/bin/env python3
"""A cluster from `init --retention 24h` of 2b44958 deletes summaries after 30 minutes once `init --reissue` has written a file.

All machines are lost, and the backup from before the upgrade is restored onto reissued ones.
--control: 2b44958 reissues the directories, and this release still runs in them.
The set-up ages the cluster: a first minute with a short retention gives it a cutoff, as any cluster has that
is older than its retention, and the restarted coordinators have clocks that are 40 minutes later.
Libraries: operator, then known.
"""
from operator_cluster import *
from process_clock import start_with_clock


def scenario(cluster):
    old = cluster.binary = cluster.build_release("2b44958")
    cluster.create_cluster(["abc"], "--retention", "24h")
    originals = {member: cluster.get_config(member).read_text() for member in "abc"}
    for member, text in originals.items():
        cluster.get_config(member).write_text(re.sub("retention: .*", "retention: 30s", text))
    cluster.start_members("abc")
    cluster.wait_for_members("abc")
    cluster.add_edge("e1", "r1")
    epoch = cluster.wait_for_complete_epoch()
    wait_until(lambda: cluster.count_edges("--epoch", epoch, "--edge", "e1") is None, 120, "the first epoch expires")
    cluster.stop_members("abc")
    for member, text in originals.items():
        cluster.get_config(member).write_text(text)
    cluster.start_members("abc")
    cluster.wait_for_members("abc")
    epoch = cluster.wait_for_complete_epoch()
    cluster.create_backup("a", "shard.backup")
    log_step("before:", describe_answer(cluster.count_edges("--epoch", epoch, "--edge", "e1")))
    cluster.stop_members(["e1", *"abc"])

    cluster.binary = BINARY
    for machine in "abc":
        shutil.rmtree(cluster.directory / "machines" / machine)
        cluster.run_command("init", "cluster", "--reissue", machine, binary=old if IS_CONTROL else BINARY)
        cluster.install_machine(machine)
        log_step(machine, "has", re.findall("retention.*", cluster.get_config(machine).read_text()))
    cluster.restore_backup("a", "shard.backup")

    def start_member(member):
        start_with_clock(cluster, member, "coordinator", "--config", cluster.get_config(member), binary=BINARY, offset_seconds=2400)

    for member in "abc":
        start_member(member)
    cluster.wait_for_members("abc")
    while (leader := next((name for name, state in cluster.list_states().items() if state == "leader"), "b")) != "a":
        # The paused follower misses a change, so only `a` can win.
        follower = cluster.processes["c" if leader == "b" else "b"]
        follower.send_signal(signal.SIGSTOP)
        cluster.run_client("fleet", "update", "e1", "--peak-packet-rate", 1000 + get_epoch() % 1000, "--url", cluster.get_url(leader), check=False)
        cluster.stop_members(leader, signal.SIGKILL)
        time.sleep(2)
        follower.send_signal(signal.SIGCONT)
        time.sleep(3)
        start_member(leader)
        cluster.wait_for_members("abc")
    deadline = time.time() + 130
    while time.time() < deadline:
        time.sleep(10)
        after = cluster.count_edges("--epoch", epoch, "--edge", "e1")
        log_step("after 40 minutes of 24 hours:", describe_answer(after), cluster.last_error, cluster.list_states())
        if after is None and "unavailable" not in cluster.last_error:
            return True
    return False


run_scenario(scenario)
