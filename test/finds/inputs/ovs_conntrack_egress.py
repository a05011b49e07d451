#!/usr/bin/env python3
"""Open vSwitch states a packet that passes connection tracking as discarded, although it forwards it. Library: inputs.

A bridge has a stateful firewall, and forwards 5,000 packets an epoch from port 0 to port 1, and 200 broadcasts. Egress must hold them, or be partial.
OVS_ROOT is the directory of Debian's openvswitch-common and openvswitch-switch, or empty if they are installed.
--control has no ct action. --listed names the ports in `interfaces`. --no-broadcasts sends only the 5,000.
--mixed lists port 1 and sends no broadcast, but 60,000 further packets to port 80 that bypass the firewall.
"""
from testbed import *

IS_MIXED = "--mixed" in sys.argv
PACKET_COUNT, BROADCAST_COUNT = 5000, 0 if "--no-broadcasts" in sys.argv or IS_MIXED else 200
ROOT = os.environ.get("OVS_ROOT", "")


def build_checked_frame(port):
    frame = bytearray(build_udp_frame(port))
    total = sum(struct.unpack(">10H", frame[14:34]))
    frame[24:26] = struct.pack(">H", ~((total & 0xFFFF) + (total >> 16)) & 0xFFFF)
    return bytes(frame)


def run_test(testbed):
    testbed.start_cluster()
    testbed.create_link(0), testbed.create_link(1)
    os.environ.update({name: os.getcwd() for name in ("OVS_RUNDIR", "OVS_DBDIR", "OVS_LOGDIR", "OVS_SYSCONFDIR")})
    run_shell(f"mount -t sysfs sysfs /sys && {ROOT}/usr/bin/ovsdb-tool create conf.db {ROOT}/usr/share/openvswitch/vswitch.ovsschema")
    testbed.start_process("ovsdb", f"{ROOT}/usr/sbin/ovsdb-server", "conf.db", f"--remote=punix:{os.getcwd()}/db.sock")
    time.sleep(1)
    testbed.start_process("vswitchd", f"{ROOT}/usr/lib/openvswitch-switch/ovs-vswitchd")
    run_shell(f"{ROOT}/usr/bin/ovs-vsctl --timeout 20 add-br switch -- set bridge switch datapath_type=netdev fail_mode=secure "
              "-- add-port switch wire0 -- set interface wire0 ofport_request=10 -- add-port switch wire1 -- set interface wire1 ofport_request=11 "
              f"""-- --id=@s create sflow agent=lo target='"127.0.0.1:{FIRST_PORT + 15}"' sampling=10 polling=5 -- set bridge switch sflow=@s""")
    flows = ["arp,actions=flood", "priority=40000,udp,tp_dst=80,actions=output:11", "ip,in_port=10,actions=" + ("output:11" if IS_CONTROL else "ct(table=1)"), "table=1,ip,ct_state=-inv+trk,actions=ct(commit),output:11"]
    for flow in flows:
        run_shell(f"{ROOT}/usr/bin/ovs-ofctl add-flow switch '{flow}'")
    exporters = f", exporters: [{{address: 127.0.0.1, interfaces: [{socket.if_nametoindex('wire0')}, {socket.if_nametoindex('wire1')}]}}]" if "--listed" in sys.argv else ""
    if IS_MIXED:
        exporters = f", exporters: [{{address: 127.0.0.1, interfaces: [{socket.if_nametoindex('wire1')}]}}]"
    testbed.start_edge("edge", yaml_text=f'sflow: {{listen: "127.0.0.1:{FIRST_PORT + 15}", direction: both{exporters}}}\n')
    sender, first_epoch, has_bug = testbed.open_peer_packet_socket(), get_current_epoch() + 1, False
    frame, broadcast = build_checked_frame(443), bytes.fromhex("ffffffffffff0200000000bb0806000108000604000102") + bytes(37)
    epochs = range(first_epoch, first_epoch + 8)
    start_thread(lambda: [send_evenly(lambda: sender.send(frame), epoch, PACKET_COUNT, 0, 10) for epoch in epochs])
    start_thread(lambda: [send_evenly(lambda: sender.send(broadcast), epoch, BROADCAST_COUNT, 0, 10) for epoch in epochs])
    if IS_MIXED:
        bypassing = build_checked_frame(80)
        start_thread(lambda: [send_evenly(lambda: sender.send(bypassing), epoch, 12 * PACKET_COUNT, 0, 10) for epoch in epochs])
    count_delivered = lambda: json.loads(testbed.run_on_peer("ip -j -s link show peer1"))[0]["stats64"]["rx"]["packets"]
    for epoch in epochs[2:7]:
        for direction in ["egress"] if IS_MIXED else ["ingress", "egress"]:
            answer = testbed.fetch_count("edge", epoch, [443], "--direction", direction, dimension="dst_port" if direction == "ingress" else "src_port")
            print(f"{direction}: expected {PACKET_COUNT}; {describe_answer(answer)}")
            has_bug |= not answer["partial"] and answer["results"][0]["upper"] < 0.8 * PACKET_COUNT
    print("delivered to the far end of port 1:", count_delivered())
    if count_delivered() < 7 * PACKET_COUNT * (13 if IS_MIXED else 1):
        raise SetupError("the bridge has not forwarded the packets")
    return has_bug


run_scenario(run_test)
