"""--as-of and --since race with spooled summaries on a shard that is cut off from the first. Every coordinator must then be exact or partial.

--move moves the region while the edges spool, --update changes their region, --failover kills that shard's leader before it returns.
--restore restores the first shard to before the widening.
--both also cuts off the third shard. --control omits both corrections. Library: operator.
"""
from operator_cluster import *

SHARD_GROUP_ID, EDGE_GROUP_ID = 5001, 5002


def scenario(cluster):
    def start_process(name, *arguments, binary=None):
        group_id = SHARD_GROUP_ID if name in ("defghi" if "--both" in sys.argv else "def") else EDGE_GROUP_ID if name in ("e2", "e3") else 0
        type(cluster).start_process(cluster, name, *arguments, binary=binary, group=group_id)

    def block_ports(table, group_id, machines):
        ports = f"{cluster.get_port(machines[0])}-{cluster.get_port(machines[-1]) + 8}"
        subprocess.run(["nft", f"table ip {table} {{ chain output {{ type filter hook output priority 0; meta skgid {group_id} tcp dport {ports} reject with tcp reset; }}; }}"], check=True)

    def unblock_ports(table):
        subprocess.run(["nft", "delete", "table", "ip", table], check=True)

    def run_logged(*arguments):
        result = cluster.run_client(*arguments, check=False)
        log_step(*arguments, "->", result.returncode, result.stdout.strip(), result.stderr.strip()[:200])

    cluster.start_process = start_process
    cluster.create_cluster(["abc", "def", "ghi"])
    cluster.start_members("abcdefghi")
    cluster.wait_for_members("abcdefghi")
    cluster.add_edge("e1", "r0", "--shard", 0)
    cluster.add_edge("e4", "r2", "--shard", 2)
    cluster.add_edge("e2", "r1", "--shard", 1)
    cluster.enroll_edge("spare", "r3", "--shard", 1); cluster.run_client("fleet", "remove", "spare")
    cluster.wait_for_complete_epoch(90)
    block_ports("edges", EDGE_GROUP_ID, "abcdefghi")
    cluster.add_edge("e3", "r4", "--shard", 1)
    first_epoch = get_epoch()
    sleep_until(first_epoch + 1, 1)
    if "--move" in sys.argv:
        run_logged("region", "move", "r1", "--shard", 2); run_logged("region", "move", "r4", "--shard", 2)
    if "--update" in sys.argv:
        sleep_until(first_epoch + 2, 1)
        run_logged("fleet", "update", "e2", "e3", "--region", "r3")
    sleep_until(max(first_epoch + 4, get_epoch() + 2), 1)
    block_ports("shard", SHARD_GROUP_ID, "abc")
    if "--both" not in sys.argv:  # The third shard would relay the first's changes.
        block_ports("shard", SHARD_GROUP_ID, "ghi")
    if not IS_CONTROL:
        run_logged("fleet", "update", "e3", "--since", format_time(get_epoch()))
        run_logged("fleet", "remove", "e2", "--as-of", format_time(first_epoch + 1))
    end_epoch = get_epoch()
    if "--restore" in sys.argv:
        cluster.create_backup("a", "shard.backup")
    unblock_ports("edges")
    time.sleep(25)
    for name in ("e2", "e3"):
        log_step("during the partition:", describe_answer(cluster.count_edges("--edge", name, "--epoch", end_epoch - 1, "--url", cluster.get_url("d"))), cluster.last_error)
    if "--failover" in sys.argv:
        leader = next(name for name, state in cluster.list_states().items() if name in "def" and state == "leader")
        cluster.stop_members(leader, signal.SIGKILL); cluster.start_members(leader)
    unblock_ports("shard")
    time.sleep(12)
    if "--restore" in sys.argv:
        cluster.stop_members("abc", signal.SIGKILL); cluster.restore_backup("a", "shard.backup")
        cluster.start_members("abc"); cluster.wait_for_members("abcdefghi"); time.sleep(8)
        run_logged("fleet", "confirm", "--ignore-unknown"); time.sleep(15)
    is_wrong = False
    for scope in ((), ("--region", "r1"), ("--region", "r4"), ("--region", "r3"), ("--edge", "e2"), ("--edge", "e3")):
        for flags in [("--epoch", epoch) for epoch in range(first_epoch + 1, end_epoch)] + [("--start", format_time(first_epoch + 1), "--end", format_time(end_epoch + 1))]:
            answers = {member: cluster.count_edges(*flags, *scope, "--url", cluster.get_url(member)) for member in "adg"}
            results = {member: answer and (answer["total"], "partial" if answer["partial"] else "complete") for member, answer in answers.items()}
            is_different = len({result[0] for result in results.values() if result and result[1] == "complete"}) > 1
            is_wrong |= is_different
            if any(results.values()):
                print("DIFFERENT" if is_different else "", scope, flags[:2], results)
    print({edge.name: [edge.sent_counts[epoch] for epoch in range(first_epoch + 1, end_epoch + 1)] for edge in cluster.edges.values()})
    print("exited:", [name for name, process in cluster.processes.items() if process.poll() is not None])
    return is_wrong


run_scenario(scenario)
