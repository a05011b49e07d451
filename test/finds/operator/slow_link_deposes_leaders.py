#!/usr/bin/env python3
"""On slow peer links, a customer map deposes one leader after another and is never stored.

Each peer connection passes a proxy that limits it to --rate=BYTES_PER_SECOND (default 160000), as loss on a long path does.
--old runs 2b44958. --control sets no limit. --follower sends the map to a follower only.
"""
import random
from operator_cluster import *

RATE = next((int(part[7:]) for part in sys.argv if part.startswith("--rate=")), 160000)


def copy_stream(source, destination):
    try:
        while data := source.recv(4096):
            destination.sendall(data)
            if not IS_CONTROL:
                time.sleep(len(data) / RATE)
    except OSError:
        pass
    source.close()
    destination.close()


def serve_proxy(port, target_port):
    listener = socket.create_server(("127.0.0.1", port))
    while True:
        client, _ = listener.accept()
        try:
            server = socket.create_connection(("127.0.0.1", target_port))
        except OSError:
            client.close()
            continue
        for pair in ((client, server), (server, client)):
            pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            pair[0].setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
            threading.Thread(target=copy_stream, args=pair, daemon=True).start()


def scenario(cluster):
    if "--old" in sys.argv:
        cluster.binary = cluster.build_release("2b44958")
    cluster.create_cluster(["abc"])
    overrides = "address_overrides:\n"
    for member in "abc":
        port = cluster.get_port(member) + 2
        threading.Thread(target=serve_proxy, args=(port + 50, port), daemon=True).start()
        overrides += f'  "127.0.0.1:{port}": "127.0.0.1:{port + 50}"\n'
    for member in "abc":
        cluster.get_config(member).write_text(cluster.get_config(member).read_text() + overrides)
    cluster.start_members("abc")
    cluster.wait_for_members("abc")
    cluster.add_edge("e1", "r1")
    cluster.wait_for_complete_epoch()
    generator = random.Random(1)
    rows = {f"{generator.randrange(11, 100)}.{generator.randrange(256)}.{generator.randrange(256)}.0/24": f"{generator.getrandbits(64):016x}" for _ in range(55000)}
    (cluster.directory / "customers.csv").write_text("prefix,customer\n" + "".join(f"{prefix},{name}\n" for prefix, name in rows.items()))
    flags = []
    if "--follower" in sys.argv:
        flags = ["--url", cluster.get_url(next(member for member, state in cluster.list_states().items() if state == "follower"))]
    for _ in range(3):
        start = time.time()
        result = cluster.run_client("customers", "set", "customers.csv", *flags, check=False, timeout=200)
        log_step(f"customers set after {time.time() - start:.0f} s:", result.returncode, result.stdout.strip(), result.stderr.strip())
        if result.returncode == 0:
            break
    logs = "".join((cluster.directory / f"{member}.log").read_text() for member in "abc")
    log_step("leaders that gave up:", logs.count("giving up the leadership"))
    return result.returncode != 0


run_scenario(scenario)
