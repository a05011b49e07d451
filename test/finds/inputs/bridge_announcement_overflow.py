#!/usr/bin/env python3
"""A captured bridge loses a deleted port's last frames if other links have changed since its last reading. Library: inputs.

In each epoch, one container forwards 3,000 frames and stops, with Docker's steps. Idle containers have stopped just before.
--idle=N,N,... is their count in each epoch (default 16,16,16). --control has none. --tap makes the busy port a TAP device.
"""
import fcntl
from testbed import *

PACKET_COUNT = 3000
IDLE_COUNTS = [0] * 3 if IS_CONTROL else [int(text) for text in next((part[7:] for part in sys.argv if part.startswith("--idle=")), "16,16,16").split(",")]


def build_valid_frame() -> bytes:
    frame = build_udp_frame(443)
    total = sum(struct.unpack(">10H", frame[14:34]))
    total = (total & 0xFFFF) + (total >> 16)
    return frame[:24] + struct.pack(">H", ~((total & 0xFFFF) + (total >> 16)) & 0xFFFF) + frame[26:]


def run_test(testbed):
    def start_container(index):
        testbed.create_link(index)
        run_shell(f"ip link set wire{index} master bridge0")
        return index

    def stop_containers(indexes):
        pathlib.Path("peer.batch").write_text("".join(f"link set peer{index} down\nlink set peer{index} netns {os.getpid()}\n" for index in indexes))
        pathlib.Path("host.batch").write_text("".join(f"link delete wire{index}\n" for index in indexes))
        testbed.run_on_peer("ip -batch peer.batch")
        run_shell("ip -batch host.batch")

    testbed.start_cluster()
    run_shell("ip link add bridge0 address 02:00:00:00:00:cc up type bridge mcast_snooping 0")
    numbers, frame = iter(range(250)), build_valid_frame()
    start_container(next(numbers))
    groups = [(start_container(next(numbers)), [start_container(next(numbers)) for _ in range(count)]) for count in IDLE_COUNTS]
    taps = [os.open("/dev/net/tun", os.O_RDWR) for _ in groups if "--tap" in sys.argv]
    for number, tap in enumerate(taps):
        fcntl.ioctl(tap, 0x400454CA, struct.pack("16sH", b"tap%d" % number, 0x1002))  # TUNSETIFF with IFF_TAP and IFF_NO_PI
        run_shell(f"ip link set tap{number} master bridge0 up")
    testbed.start_edge("edge", "--interface", "bridge0")
    first_epoch, has_bug = get_current_epoch() + 3, False
    for offset, (busy, idle) in enumerate(groups):
        with testbed.open_peer_packet_socket(busy) as sender:
            send_evenly(lambda: os.write(taps[offset], frame) if taps else sender.send(frame), first_epoch + offset, PACKET_COUNT, 1, 2)
        stop_containers(idle)
        os.close(taps[offset]) if taps else stop_containers([busy])
        print(f"the deletions ended {time.time() - 10 * (first_epoch + offset):.1f} s into the epoch")
    for offset, count in enumerate(IDLE_COUNTS):
        answer = testbed.fetch_count("edge", first_epoch + offset, [443])
        print(f"{count} idle containers: expected an upper bound of {PACKET_COUNT}; {describe_answer(answer)}")
        has_bug |= not answer["coverage"]["missing"] and answer["results"][0]["upper"] < PACKET_COUNT
    print(run_shell("grep WARN edge.log | cut -c1-250 | tail -4"))
    return has_bug


run_scenario(run_test)
