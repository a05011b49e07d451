#!/usr/bin/env python3
"""An edge whose disk hangs applies only the first change of its configuration, so it does not follow its region to a third shard.

The script freezes an ext4 file system of its own, and moves the region twice. --control: no freeze. Library: core.
"""
from cluster import *


def check_moves() -> bool:
    with Cluster(machines="a", shard_count=3) as cluster:
        def is_partial(description: str) -> bool:
            answer = cluster.fetch_answer("a", "top", dimension="dst_port", edge="e")[1]
            pulled = cluster.fetch_answer("a", "top", dimension="src_port", edge="e")[1]
            log_message(description, *[(each["partial"], each["total"], each["coverage"]["missing"]) for each in (answer, pulled)])
            return answer["partial"] or pulled["partial"]

        cluster.start_coordinators()
        cluster.wait_until_ready()
        mount_point, port = cluster.directory / "mount", cluster.first_port + 30
        mount_point.mkdir()
        subprocess.run("truncate -s 64M image && mkfs.ext4 -q image && mount -o loop image mount", shell=True, cwd=cluster.directory, check=True)
        cluster.mount_points.append(mount_point)
        require_result(wait_until(lambda: cluster.run_client("fleet", "add", "e", "--region", "fra", "--shard", 0).returncode == 0, 30), "fleet add failed")
        cluster.start_process("e", BINARY, "edge", "--credential", "credentials/e.yaml", "--data-directory", "mount/data", "--exporters", "0.0.0.0/0", "--sflow", f"127.0.0.1:{port}")
        start_sflow_sender([port])
        time.sleep(33)
        require_result(not is_partial("before:"), "the edge is not counted")
        if not IS_CONTROL:
            subprocess.run(["fsfreeze", "--freeze", mount_point], check=True)
        try:
            for shard in (1, 2):
                result = cluster.run_client("region", "move", "fra", "--shard", shard)
                require_result(result.returncode == 0, result.stderr)
                time.sleep(55)
                has_bug = is_partial(f"on shard {shard}:")
        finally:
            subprocess.run(["fsfreeze", "--unfreeze", mount_point], check=False)
        return has_bug


run_check(check_moves)
