#!/usr/bin/env python3
"""After the restore of a day-old backup, ranges count none of the newly acknowledged summaries for minutes.

Libraries: test/finds/operator and test/finds/known. The backup is taken under clocks that are a day behind. --regions enrolls 280 further edges in 20 regions.
--old runs 2b44958. --control takes the backup under the right clocks.
"""
from operator_cluster import *
from process_clock import start_with_clock


def scenario(cluster):
    if "--old" in sys.argv:
        cluster.binary = cluster.build_release("2b44958")
    offset_seconds = 0 if IS_CONTROL else -86400
    cluster.create_cluster(["abc"])
    for member in "abc":
        start_with_clock(cluster, member, "coordinator", "--config", cluster.get_config(member), offset_seconds=offset_seconds)
    cluster.wait_for_members("abc")
    cluster.enroll_edge("e1", "r1")
    if "--regions" in sys.argv:
        (cluster.directory / "fleet.csv").write_text("edge,region\n" + "".join(f"idle{number},other{number % 20}\n" for number in range(280)))
        cluster.run_client("fleet", "import", "fleet.csv")
    time.sleep(30)
    cluster.create_backup("a", "shard.backup")
    cluster.stop_members("abc", signal.SIGKILL)
    for member in "bc":
        shutil.rmtree(cluster.get_data_directory(member))
    cluster.restore_backup("a", "shard.backup")
    start_time = time.time()
    cluster.start_members("abc")
    cluster.wait_for_members("abc")
    cluster.edges["e1"] = Edge("e1", 1, cluster.first_port + 81)
    cluster.start_edge("e1")
    cluster.run_client("fleet", "confirm")
    sleep_until(get_epoch() + 1, 5)
    epoch = get_epoch() - 1
    log_step("epoch:", describe_answer(cluster.count_edges("--epoch", epoch, "--region", "r1")))
    first_query_time = time.time()
    while time.time() - start_time < 600:
        answer = cluster.count_range(epoch, epoch + 1, "--region", "r1")
        log_step(round(time.time() - start_time), "s after the start, range:", describe_answer(answer), [member["applied_index"] for member in cluster.fetch_json("status")["shards"][0]["coordinators"]])
        if answer and not answer["partial"]:
            break
        time.sleep(20)
    return time.time() - first_query_time > 30


run_scenario(scenario)
