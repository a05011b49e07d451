#!/usr/bin/env python3
"""K7: an edge that returns after over 8 GiB of late summaries must still be counted, and every summary only once.

One coordinator enrolls nine edges under a clock that is 8 hours behind. Eight of them then deliver spools of those
hours, which spoolwriter fills, until 8.4 GiB are late. The ninth delivers the first 10 minutes, and one of the eight
repeats them. With --control the eight stop at 1 GiB. Needs $CHECKOUT and 11 GB of disk, and takes 8 minutes.
The cluster counts only ports, since history would need 15 more minutes for the source prefixes that fill the summaries.
"""
import concurrent.futures

import process_clock
from cluster import *

BULK_EDGES, LAST_EDGE = [f"bulk-{index}" for index in range(8)], "last"
OFFSET_SECONDS, BATCH_EPOCH_COUNT, BULK_PREFIX_COUNT, LAST_PREFIX_COUNT = 8 * 3600, 60, 120_000, 7
LATE_BYTES = (1 if IS_CONTROL else 8.4) * (1 << 30)


def build_writer(directory: pathlib.Path) -> pathlib.Path:
    source_directory, checkout = pathlib.Path(__file__).resolve().parent / "spoolwriter", pathlib.Path(os.environ["CHECKOUT"]).resolve()
    module_file = shutil.copy(source_directory / "go.mod", directory)
    shutil.copy(checkout / "go.sum", directory)
    subprocess.run(["go", "mod", "edit", "-replace", f"github.com/rivermark/sketchmon={checkout}", module_file], check=True)
    subprocess.run(["go", "build", "-C", source_directory, "-buildvcs=false", "-mod=mod", "-modfile", module_file, "-o", directory / "spoolwriter", "."], check=True)
    return directory / "spoolwriter"


def check_late_summaries() -> bool:
    with Cluster("--retention", "30s", "--dimensions", "dst_port", machines="a") as cluster:
        writer = build_writer(cluster.directory)
        process_clock.start_with_clock(cluster, "a", "coordinator", "--config", cluster.get_config_path("a"), binary=BINARY, offset_seconds=-OFFSET_SECONDS)
        cluster.wait_until_ready()
        names = [*BULK_EDGES, LAST_EDGE]
        for name in names:
            cluster.enroll_edge(name)
        time.sleep(25)
        cluster.kill_processes("a", signal_number=signal.SIGTERM)
        cluster.start_coordinators()
        cluster.wait_until_ready()
        first_epoch = (get_epoch() - OFFSET_SECONDS // 10) // BATCH_EPOCH_COUNT * BATCH_EPOCH_COUNT + 2 * BATCH_EPOCH_COUNT

        def deliver_spool(name: str, epoch: int) -> int:
            """Run the edge on a new spool of BATCH_EPOCH_COUNT summaries until each has an answer. Return their size."""
            directory, port = cluster.directory / f"data-{name}", cluster.first_port + 10 + names.index(name)
            directory.mkdir()
            arguments = ["-credential", f"credentials/{name}.yaml", "-data-directory", directory, "-first-epoch", epoch, "-epochs", BATCH_EPOCH_COUNT,
                         "-prefixes", LAST_PREFIX_COUNT if name == LAST_EDGE else BULK_PREFIX_COUNT]
            byte_count = int(subprocess.check_output([writer, *map(str, arguments)], cwd=cluster.directory))
            cluster.start_sflow_edge(name, port, "--metrics-listen", f"127.0.0.1:{port}")

            def is_delivered() -> bool:
                try:
                    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.0.1:{port}/metrics", timeout=5) as response:
                        lines = response.read().decode().splitlines()
                except OSError:
                    return False
                values = [float(line.split()[-1]) for line in lines if line.startswith("sketchmon_edge_acknowledgements_total") and "retry" not in line]
                return sum(values) >= BATCH_EPOCH_COUNT and "sketchmon_edge_pending_summaries 0" in lines

            require_result(wait_until(is_delivered, 300), f"{name} has not delivered the epochs from {epoch} after 300 s")
            cluster.kill_processes(name)
            shutil.rmtree(directory)
            return byte_count

        def has_count(end_epoch: int, expected: int, timeout_seconds: float) -> bool:
            """Report whether port 443 and the total reach exactly expected, from first_epoch until end_epoch."""
            counts = []

            def is_reached() -> bool:
                status, answer = cluster.fetch_answer("a", "count", dimension="dst_port", key=443, start=format_epoch(first_epoch), end=format_epoch(end_epoch))
                counts[:] = [answer["total"], answer["results"][0]["estimate"]] if status == 200 else [answer]
                return status == 200 and max(counts) >= expected

            wait_until(is_reached, timeout_seconds, 1)
            log_message(f"{end_epoch - first_epoch} epochs have the total and the count {counts}, expected {expected}")
            return counts == [expected] * 2

        # The cutoff passes the 8 hours only once newer epochs are stored.
        cluster.enroll_edge("live")
        cluster.start_sflow_edge("live", cluster.first_port + 40)
        require_result(wait_until(lambda: any(name.endswith("cutoff_epoch") and value > get_epoch() - 30 for name, value in cluster.fetch_metrics("a").items()), 300),
                       "the cutoff has not caught up after 300 s")
        end_epoch, byte_count = first_epoch, 0
        with concurrent.futures.ThreadPoolExecutor(len(BULK_EDGES)) as pool:
            while byte_count < LATE_BYTES:
                byte_count += sum(pool.map(deliver_spool, BULK_EDGES, [end_epoch] * len(BULK_EDGES)))
                end_epoch += BATCH_EPOCH_COUNT
                disk_bytes = subprocess.run(["du", "-sb", cluster.get_data_directory("a")], capture_output=True, text=True).stdout.split()[0]
                log_message(f"delivered {byte_count / (1 << 30):.2f} GiB, and the disk has {int(disk_bytes) / (1 << 30):.2f} GiB")
        bulk_count = len(BULK_EDGES) * BULK_PREFIX_COUNT
        require_result(has_count(end_epoch, (end_epoch - first_epoch) * bulk_count, 600), "history lacks summaries of the first eight edges")
        time.sleep(20)  # The next cutoff applies the limit.
        deliver_spool(LAST_EDGE, first_epoch)
        deliver_spool(BULK_EDGES[0], first_epoch)

        def has_all_counts() -> bool:
            return all(has_count(end, (end - first_epoch) * bulk_count + BATCH_EPOCH_COUNT * LAST_PREFIX_COUNT, 90) for end in (first_epoch + BATCH_EPOCH_COUNT, end_epoch))

        is_right = has_all_counts()
        log_message({name: value for name, value in cluster.fetch_metrics("a").items() if "summaries_total" in name})
        cluster.kill_processes("a")
        cluster.start_coordinators()
        cluster.wait_until_ready()
        return not (is_right and has_all_counts())


run_check(check_late_summaries)
