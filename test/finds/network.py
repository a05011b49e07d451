"""The kernel drops some of a leader's packets."""
from harness import add_packet_filter, case, get_epoch, run_shell, sleep_until


@case(mtu_black_hole={"is_ingest": False}, unreachable_ingest_port={"is_ingest": True})
def shard_replaces_a_partly_reachable_leader(cluster, is_ingest):
    """Either the leader's outgoing peer packets above 1,200 bytes are dropped, or all packets to its ingest port."""
    run_shell("ip link set lo mtu 1500")
    cluster.start()
    for index in range(8):
        cluster.add_edge(f"e{index}", region=f"region-{index}")
    sleep_until(get_epoch() + 2, 5)
    leader, follower = cluster.find_leader(), cluster.find_follower()
    if is_ingest:
        add_packet_filter(f"tcp dport {cluster.api_ports[leader] + 1} drop")
    else:
        add_packet_filter(*(f"meta skgid {cluster.get_group_id(leader)} tcp {side} {cluster.format_ports(2)} meta length > 1200 drop" for side in ("sport", "dport")))
    epoch = get_epoch() + 4
    sleep_until(epoch + 1, 6)
    cluster.expect_exact(epoch, "--url", f"http://127.0.0.1:{cluster.api_ports[follower]}")
