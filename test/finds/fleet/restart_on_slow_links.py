#!/usr/bin/env python3
"""K39: a coordinator that restarts while the peer links have a round trip of 1.8 s must rejoin its shard.

With --control the round trip is 0.2 s. Takes 1.5 minutes.
"""
import queue

from fleetlib import *


class DelayProxy(Proxy):
    delay_seconds = 0

    def copy_bytes(self, source, target) -> None:
        chunks = queue.SimpleQueue()

        def send_chunks():
            try:
                while True:
                    deadline, data = chunks.get()
                    time.sleep(max(0, deadline - time.time()))
                    if not data:
                        break
                    target.sendall(data)
            except OSError:
                pass
            self.close_sockets([source, target])

        threading.Thread(target=send_chunks, daemon=True).start()
        try:
            while data := source.recv(65536):
                chunks.put((time.time() + DelayProxy.delay_seconds, data))
        except OSError:
            pass
        chunks.put((time.time() + DelayProxy.delay_seconds, b""))


class DelayedCluster(Cluster):
    def add_proxies(self, name: str) -> None:
        for target, port in self.ports.items():
            if target not in self.proxies:
                self.proxies[target], self.next_port = DelayProxy(self.next_port, port + 2), self.next_port + 1
        overrides = {f"127.0.0.1:{proxy.target_port}": "%s:%d" % proxy.listener.getsockname() for target, proxy in self.proxies.items() if target != name}
        with open(self.directory / f"cluster/{name}/coordinator.yaml", "a") as config:
            config.write(f"address_overrides: {json.dumps(overrides)}\n")


def check_restart() -> bool:
    with DelayedCluster(member_count=3, has_proxies=True) as cluster:
        leader = cluster.find_leader(0)
        follower = next(name for name in cluster.ports if name != leader)
        # A gradual rise lets the leader stay.
        for delay_seconds in (0.1,) if "--control" in sys.argv else (0.3, 0.6, 0.9):
            DelayProxy.delay_seconds = delay_seconds
            time.sleep(3)
        cluster.stop_process(follower)
        log_offset, start = len(cluster.read_log(follower)), time.time()
        cluster.start_coordinator(follower)
        while time.time() - start < 60:
            if any("leader changed" in line and " leader=s0m" in line for line in cluster.read_log(follower)[log_offset:].splitlines()):
                print(f"{follower} has a leader after {time.time() - start:.1f} s")
                return False
            time.sleep(0.2)
        print(cluster.read_log(follower)[log_offset:][-1000:])
        return True


run_check(check_restart)
