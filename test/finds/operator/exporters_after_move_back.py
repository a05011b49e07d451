"""An edge learns a second exporter on shard 1, its region returns to shard 0 (through shard 2 with --third), and it is replaced. Library: operator."""
from operator_cluster import *


class SecondExporter(Edge):
    def build_datagram(self, epoch):
        datagram = super().build_datagram(epoch)
        return datagram[:11] + b"\x02" + datagram[12:]


def scenario(cluster):
    cluster.create_cluster(["a", "d", "g"]); cluster.start_members("adg"); cluster.wait_for_members("adg")
    edge = cluster.add_edge("e1", "r1", "--shard", 0)
    cluster.wait_for_complete_epoch(90); time.sleep(5)
    def move_region(shard):
        log_step(cluster.run_client("region", "move", "r1", "--shard", shard).stdout.strip()); time.sleep(35)
    move_region(1)
    cluster.stop_process("e1"); (cluster.directory / "data-e1/sflow-exporters.yaml").unlink()
    second = cluster.edges["second"] = SecondExporter("second", 2, edge.port)
    cluster.start_edge("e1"); time.sleep(28)
    log_step("both:", describe_answer(cluster.count_edges()))
    cluster.stop_process("e1", signal.SIGKILL); shutil.rmtree(cluster.directory / "data-e1")
    second.is_sending = IS_CONTROL
    if "--third" in sys.argv:
        move_region(2)
        cluster.run_client("fleet", "update", "e1", "--since", "1h")
        cluster.stop_members("d", signal.SIGKILL); cluster.start_members("d"); cluster.wait_for_members("adg")
    if "--early" in sys.argv:
        cluster.start_process("move", "region", "move", "r1", "--shard", 0, "--config", "cluster/client.yaml"); time.sleep(8)
    else:
        move_region(0)
    cluster.start_edge("e1"); first_epoch = get_epoch(); sleep_until(first_epoch + 5, 4)
    answers = [cluster.count_edges("--epoch", epoch) for epoch in range(first_epoch + 1, first_epoch + 5)]
    print(*map(describe_answer, answers), sep="\n")
    return answers[-1]["partial"] if IS_CONTROL else not all(answer["partial"] for answer in answers)


run_scenario(scenario)
