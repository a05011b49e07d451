"""Frames with long IPv6 extension headers, and an sFlow sender that copies 128 bytes. Library: inputs."""
from sflow_agent import *
from testbed import *


def build_frame(destination, port=443, protocol=6, flags=0x02, option_lengths=(), payload_bytes=300):
    """option_lengths has the lengths of a hop-by-hop header and of a destination options header, or only of the latter."""
    payload = (struct.pack(">HHIIBBHHH", 40000, port, 1, 1, 0x50, flags, 999, 0, 0) if protocol == 6 else struct.pack(">HHHH", 40000, port, 8 + payload_bytes, 1)) + bytes(payload_bytes)
    for header_type, length in zip((60, 0), reversed(option_lengths)):
        payload, protocol = bytes([protocol, length // 8 - 1, 0x1E, length - 4]) + bytes(length - 4) + payload, header_type
    addresses = b"".join(socket.inet_pton(socket.AF_INET6, address) for address in ("2001:db8:1::1", destination))
    return bytes.fromhex("0200000000aa0200000000bb86dd") + struct.pack(">IHBB", 6 << 28, len(payload), protocol, 64) + addresses + payload


def start_sflow_sender(port, list_frames, rate=RATE):
    """Send list_frames(epoch), a list of (frame, sample count), 10 times in each epoch."""
    def send_traffic():
        agent, start = Agent(port), int(time.time()) + 1.3
        for index in range(10**6):
            time.sleep(max(0, start + index - time.time()))
            records = [pack_record(1, pack_words(1, len(frame) + 4, 4, 128) + frame[:128]) for frame, count in list_frames(get_current_epoch()) for _ in range(count)]
            for offset in range(0, len(records), 25):
                agent.send_datagram(1000 * index, *(agent.build_flow_sample(1, 1, 2, record, rate=rate) for record in records[offset:offset + 25]))
                time.sleep(0.001)
    start_thread(send_traffic)


def run_checked(testbed, *arguments):
    if (result := testbed.run_client(*arguments)).returncode != 0:
        raise SetupError(f"{arguments}: {result.stderr}")
    return result.stdout


def set_file(testbed, kind, text):
    pathlib.Path(f"{kind}.txt").write_text(text)
    run_checked(testbed, kind, "set", f"{kind}.txt")
