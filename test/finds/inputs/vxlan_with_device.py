"""An edge lists wire0 and a VXLAN device whose `dev` is not wire0. Library: inputs.

Default: `external dev wire1`. The kernel ignores dev and routes by wire0. The edge must refuse, be partial, or count once. --control omits dev.
--stray: a healthy VXLAN on wire1, beside the uplink wire0. One VXLAN packet arrives on wire0. Later epochs must be complete. --control omits it.
"""
from testbed import *

PACKET_COUNT, MODE = 800, "stray" if "--stray" in sys.argv else "external"


def run_test(testbed):
    testbed.start_cluster()
    testbed.create_link(0), testbed.create_link(1)
    testbed.run_on_peer("ip link add overlay address 02:00:00:00:ff:02 type vxlan id 7 dev peer0 remote 10.1.0.1 dstport 4789 && ip address add 10.2.0.2/24 dev overlay && "
                        "ip link set overlay up && ip neighbor add 10.2.0.1 lladdr 02:00:00:00:ff:01 dev overlay")
    options = "id 7 dev wire1 remote 10.1.1.2" if MODE == "stray" else "external" if IS_CONTROL else "external dev " + os.environ.get("DEVICE", "wire1")
    run_shell(f"ip link add overlay address 02:00:00:00:ff:01 type vxlan {options} dstport 4789 && ip address add 10.2.0.1/32 dev overlay && ip link set overlay up")
    if MODE == "external":
        run_shell("ip route add 10.2.0.0/24 encap ip id 7 dst 10.1.0.2 dev overlay && ip neighbor add 10.2.0.2 lladdr 02:00:00:00:ff:02 dev overlay")
    edge = testbed.start_edge("edge", "--interface", "wire0,overlay", "--direction", "egress" if MODE == "external" else "ingress", *["--distinct-interfaces"] * (MODE == "stray"))
    with testbed.enter_peer():
        remote = socket.socket(type=socket.SOCK_DGRAM)
    local, epoch = socket.socket(type=socket.SOCK_DGRAM), get_current_epoch() + 2
    if MODE == "stray":
        sleep_until(epoch, 1)
        if not IS_CONTROL:
            remote.sendto(bytes(10), ("10.2.0.1", 9))
        epoch += 3
    send_evenly(lambda: remote.sendto(bytes(100), ("10.1.0.1", 443)) if MODE == "stray" else local.sendto(bytes(100), ("10.2.0.2", 443)), epoch, PACKET_COUNT)
    if edge.poll() is not None:
        print("the edge exited:", pathlib.Path("edge.log").read_text()[-400:])
        return MODE == "stray"
    answer = testbed.fetch_count("edge", epoch, [443], *(["--direction", "egress"] if MODE == "external" else []), dimension="src_port" if MODE == "external" else "dst_port") if MODE == "stray" else \
        testbed.fetch_count("edge", epoch, ["udp"], "--direction", "egress", dimension="protocol")
    print(f"expected a total of {PACKET_COUNT}; {describe_answer(answer)}", pathlib.Path("edge.log").read_text()[-400:])
    return answer["partial"] if MODE == "stray" else not answer["partial"] and answer["total"] > 1.5 * PACKET_COUNT


run_scenario(run_test)
