#!/usr/bin/env python3
"""Overlapping backups to one path must all succeed, and a backup must keep a user's hidden files. --kill also kills some."""
import concurrent.futures, random
from operator_cluster import *


def scenario(cluster):
    cluster.create_cluster(["a"])
    cluster.start_members("a")
    cluster.wait_for_members("a")
    names = [".shard202701092200", ".shard20270109220000", ".shard1799533200000", ".shard.202701092200", ".shard-202701092200", "shard202701092200"]
    for name in names:
        cluster.create_backup("a", name)
    cluster.create_backup("a", "shard")
    deleted_names = [name for name in names if not (cluster.directory / name).exists()]
    print("deleted:", deleted_names)
    deadline, outcomes = time.time() + 60, collections.Counter()

    def repeat_backups(index):
        while time.time() < deadline:
            process = subprocess.Popen([BINARY, "backup", "shard", "--config", cluster.get_config("a")], cwd=cluster.directory, stderr=subprocess.PIPE, text=True)
            if index == 0 and "--kill" in sys.argv:
                time.sleep(random.uniform(0.01, 0.2))
                process.kill()
            error = process.communicate()[1]
            outcomes[process.returncode, re.sub(r"\d{9,}", "N", error.strip())] += 1

    list(concurrent.futures.ThreadPoolExecutor(4).map(repeat_backups, range(4)))
    cluster.create_backup("a", "shard")
    print(outcomes, sorted(path.name for path in cluster.directory.glob(".shard*")))
    return bool(deleted_names) or any(code > 0 for code, _ in outcomes)


run_scenario(scenario)
