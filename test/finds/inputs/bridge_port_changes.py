#!/usr/bin/env python3
"""The audit of a bridge omits a new port's packets before its first reading, and a deleted port's after its last, without a mark.

In each epoch, a port joins each of two bridges and gets 3,000 frames. In every second epoch, it is then deleted.
The bridge "forwards" passes them to another port, so its program sees none. The bridge "receives" delivers them to the host.
With --no-deletion, every port stays. With --return-peer, its peer first returns to the host, as with Docker. In the control, the ports exist from the start, and stay.
"""
from testbed import *

PACKET_COUNT, EPOCH_COUNT = 3000, 4


def build_valid_frame() -> bytes:
    frame = build_udp_frame(443)
    total = sum(struct.unpack(">10H", frame[14:34]))
    total = (total & 0xFFFF) + (total >> 16)
    return frame[:24] + struct.pack(">H", ~((total & 0xFFFF) + (total >> 16)) & 0xFFFF) + frame[26:]


def run_test(testbed):
    def add_port(index, bridge):
        testbed.create_link(index)
        run_shell(f"ip link set wire{index} master {bridge}")

    testbed.start_cluster()
    bridges, frame = {"forwards": "02:00:00:00:00:cc", "receives": "02:00:00:00:00:aa"}, build_valid_frame()
    for number, (bridge, address) in enumerate(bridges.items()):
        run_shell(f"ip link add {bridge} address {address} up type bridge mcast_snooping 0")
        for offset in range(1 + EPOCH_COUNT * IS_CONTROL):
            add_port(10 * number + offset, bridge)
        testbed.start_edge(bridge, "--interface", bridge)
    first_epoch = get_current_epoch() + 3
    for offset in range(EPOCH_COUNT):
        sleep_until(first_epoch + offset, 0.3)
        indexes = [10 * number + 1 + offset for number in range(len(bridges))]
        for index, bridge in zip(indexes, bridges) if not IS_CONTROL else ():
            add_port(index, bridge)
        senders = [testbed.open_peer_packet_socket(index) for index in indexes]
        send_evenly(lambda: [sender.send(frame) for sender in senders], first_epoch + offset, PACKET_COUNT, 2, 6)
        for index in indexes if offset % 2 and not IS_CONTROL and "--no-deletion" not in sys.argv else ():
            if "--return-peer" in sys.argv:
                testbed.run_on_peer(f"ip link set peer{index} netns {os.getpid()}")
            run_shell(f"ip link delete wire{index}")
    has_bug = False
    for bridge in bridges:
        for offset in range(EPOCH_COUNT):
            answer = testbed.fetch_count(bridge, first_epoch + offset, [443])
            print(f"{bridge} {offset}: expected {PACKET_COUNT}; {describe_answer(answer)}")
            is_unaccounted = offset % 2 == 1 and not IS_CONTROL and not {"--no-deletion", "--return-peer"} & set(sys.argv)
            has_bug |= bridge == "forwards" and not answer["coverage"]["missing"] and answer["results"][0]["upper"] < PACKET_COUNT
            has_bug |= bridge == "receives" and (answer["partial"] != is_unaccounted or answer["total"] < PACKET_COUNT)
    return has_bug


run_scenario(run_test)
