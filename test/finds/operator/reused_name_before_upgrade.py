"""On 2b44958, shard 1 copies a removal late, and a new edge of that name runs on shard 2. After the upgrade, --edge must agree everywhere.

--control runs the new build throughout.
"""
from operator_cluster import *

SHARD_GROUP_ID = 5001


def scenario(cluster):
    def start_process(name, *arguments, binary=None):
        with open(cluster.directory / f"{name}.log", "a") as output:
            cluster.processes[name] = subprocess.Popen([str(part) for part in (binary or cluster.binary, *arguments)], cwd=cluster.directory,
                                                       stdout=output, stderr=output, group=SHARD_GROUP_ID if name == "d" else 0, env={**os.environ, "GOMAXPROCS": "2"})
    cluster.start_process = start_process
    cluster.binary = BINARY if IS_CONTROL else cluster.build_release("2b44958")
    cluster.create_cluster(["a", "d", "g"]); cluster.start_members("adg"); cluster.wait_for_members("adg")
    for name, region, shard in (("e1", "r0", 0), ("e2", "r1", 1), ("e3", "r2", 2)):
        cluster.add_edge(name, region, "--shard", shard)
    sleep_until(get_epoch() + 2, 5); first_epoch = get_epoch()
    ports = ", ".join(f"{cluster.get_port(member)}-{cluster.get_port(member) + 8}" for member in "ag")
    subprocess.run(["nft", f"table ip shard {{ chain output {{ type filter hook output priority 0; meta skgid {SHARD_GROUP_ID} tcp dport {{ {ports} }} reject with tcp reset; }}; }}"], check=True)
    url = ("--url", cluster.get_url("a"))
    cluster.run_client("fleet", "remove", "e2", *url, check=False)
    cluster.enroll_edge("e2", "r2", "--output-directory", "next", *url)
    shutil.copy(cluster.directory / "next/e2.yaml", cluster.directory / "credentials/next.yaml")
    cluster.edges["next"] = Edge("next", 4, cluster.first_port + 84); cluster.start_edge("next")
    sleep_until(first_epoch + 4, 4); subprocess.run("nft delete table ip shard".split(), check=True); time.sleep(8)
    def compare_shards(label):
        is_wrong = False
        for scope in ((), ("--region", "r2"), ("--edge", "e2")):
            answers = [cluster.count_edges("--epoch", first_epoch + 2, *scope, "--url", cluster.get_url(member)) for member in "adg"]
            log_step(label, scope, [answer and (answer["total"], "partial" if answer["partial"] else "complete") for answer in answers])
            is_wrong |= len({answer["total"] for answer in answers if answer and not answer["partial"]}) > 1
        return is_wrong
    compare_shards("before the upgrade")
    cluster.binary = BINARY
    for member in "dga":
        cluster.stop_members(member); cluster.start_members(member); cluster.wait_for_members("adg")
    time.sleep(20)
    print({edge.name: edge.sent_counts[first_epoch + 2] for edge in cluster.edges.values()})
    return compare_shards("after the upgrade")


run_scenario(scenario)
