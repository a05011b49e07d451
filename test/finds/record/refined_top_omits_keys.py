#!/usr/bin/env python3
"""P30: with `key_lists: coarse`, a refined `top` lists keys of a few packets, omits far larger ones, and lacks may_omit_keys.

--control keeps `key_lists: none`. Rows are judged by their own upper bounds.
"""
import random
import struct
from cluster import *

EPOCH_COUNT = 9
MEDIUM_COUNTS = {f"20.0.{index}.0/24": 150 for index in range(30)}


def write_capture(path):
    """Each epoch has one prefix of 10,000 packets, MEDIUM_COUNTS, and 30,000 prefixes of 1 packet."""
    sources = [bytes([10, 0, 0, 1])] * 10000 + [bytes([20, 0, index, 1]) for index in range(30) for _ in range(150)]
    sources += [bytes([30, index // 256, index % 256, 1]) for index in range(30000)]
    random.Random(1).shuffle(sources)
    with open(path, "wb") as file:
        file.write(struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1))
        for epoch in range(EPOCH_COUNT):
            for index, source in enumerate(sources):
                frame = bytes(12) + b"\x08\x00" + struct.pack("!BBHIBBH", 0x45, 0, 28, 0, 64, 17, 0) + source + bytes([100, 64, 0, 1]) + struct.pack("!HHHH", 4000, 443, 8, 0)
                seconds, microseconds = divmod(2_000_000 + index * 100, 1_000_000)
                file.write(struct.pack("<IIII", 1_700_000_000 + 10 * epoch + seconds, microseconds, len(frame), len(frame)) + frame)


def run_case(cluster, is_control):
    write_capture(cluster.directory / "traffic.pcap")
    (cluster.directory / "contract.yaml").write_text(json.dumps({"key_lists": "none" if is_control else "coarse"}))
    cluster.run_client_checked("contract", "set", "contract.yaml")
    cluster.enroll_edge("e1", "r1", 0)
    cluster.start_process("e1", [cluster.binary, "edge", "--credential", cluster.directory / "credentials-e1/e1.yaml", "--data-directory", cluster.directory / "data-e1", "--pcap", cluster.directory / "traffic.pcap"])
    first_epoch, checked_count, bug_count = get_epoch() + 2, 0, 0
    for epoch in range(first_epoch, first_epoch + EPOCH_COUNT - 2):
        sleep_until(epoch * 10 + 13)
        for parameters in ({}, {"pull": "true"}):
            status, reply = cluster.call_api(cluster.coordinators[0], "top", dimension="src_prefix", edge="e1", epoch=epoch, limit=20, **parameters)
            if status != 200 or reply["partial"] or len(reply["results"]) < 20:
                continue
            checked_count += 1
            last, keys = reply["results"][-1], {result["key"] for result in reply["results"]}
            omitted_keys = [key for key, count in MEDIUM_COUNTS.items() if key not in keys and count > 2 * last["upper"]]
            bug_count += bool(omitted_keys) and not reply.get("may_omit_keys")
            print(f"epoch {epoch - first_epoch} {parameters}: total {reply['total']}, pulled {reply.get('pulled')}, may_omit_keys {reply.get('may_omit_keys')}, "
                  f"last row {last['key']} {last['estimate']} ({last['lower']}..{last['upper']}), {len(omitted_keys)} omitted keys of 150 packets exceed twice its upper bound")
    if checked_count < 4:
        raise SetupError(f"only {checked_count} complete answers")
    return bug_count > 0


run_scenario(run_case, 1, "10m")
