"""A coordinator's disk is full, stalled or corrupt."""
import os
import random
import time

from harness import case, fill_disk, format_epoch, freeze_disk, get_epoch, mount_disk, read_log, sleep_until, wait_until, write_file


def upload_customer_map(cluster, row_count):
    """Add about 25 bytes for each row to the replicated state."""
    rows = (f"{address >> 16}.{address >> 8 & 255}.{address & 255}.0/24,customer-{random.getrandbits(64):x}\n"
            for address in random.sample(range(1 << 16, 100 << 16), row_count))
    cluster.run_client("customers", "set", write_file("customers.csv", "prefix,customer\n" + "".join(rows)))


def invert_bytes(path, distance_from_end, byte_count):
    with open(path, "r+b") as file:
        file.seek(-distance_from_end, os.SEEK_END)
        content = file.read(byte_count)
        file.seek(-distance_from_end, os.SEEK_END)
        file.write(bytes(value ^ 255 for value in content))


def expect_full_disk_error(cluster, name, timeout_seconds):
    wait_until(lambda: cluster.has_exited(name), timeout_seconds, f"coordinator {name} exits")
    log = read_log(name)
    assert cluster.processes[name].returncode == 1 and "no space left" in log and "SIGSEGV" not in log, f"expected exit code 1 and ENOSPC, got {log}"


def expect_repair(cluster, name, epoch, regions):
    """Query a coordinator whose state is damaged for 30 s, and restart it whenever it exits, as systemd would."""
    for _ in range(6):
        if cluster.has_exited(name):
            cluster.start_coordinators(name)
            cluster.wait_until_ready()
        replies = [cluster.call_api(name, "/api/v1/top", dimension="src_prefix", region=region, **span)
                   for span in ({"epoch": epoch}, {"start": format_epoch(epoch), "end": format_epoch(epoch + 1)}) for region in regions]
        time.sleep(5)
    assert all(status == 200 for status, _ in replies), f"expected only answers, got {[reply for reply in replies if reply[0] != 200]}"
    assert (cluster.get_data_directory(name) / "set-aside-1").exists(), "the damage was not detected"
    cluster.expect_exact(epoch, "--url", f"http://127.0.0.1:{cluster.api_ports[name]}")


@case()
def full_disk_ends_each_start_with_its_error(cluster):
    cluster.create()
    mount_disk(cluster.get_data_directory("c"), "64m")
    cluster.start_coordinators()
    cluster.wait_until_ready()
    cluster.add_edge("e1")
    cluster.add_edge("e2")
    sleep_until(get_epoch() + 3, 5)
    fill_disk(cluster.get_data_directory("c"))
    for _ in range(3):
        expect_full_disk_error(cluster, "c", 15)
        write_file("c.log", "")
        cluster.start_coordinators("c")


@case()
def snapshot_that_does_not_fit_ends_the_process_with_its_error(cluster):
    cluster.start()
    upload_customer_map(cluster, 150_000)
    cluster.replace_disk("c")
    mount_disk(cluster.get_data_directory("c"), "1m")
    cluster.start_coordinators("c")
    expect_full_disk_error(cluster, "c", 40)


@case()
def corrupt_state_is_replaced_on_a_disk_that_holds_one_state(cluster):
    """The disk has 60 GB for each 44.6 GB of data."""
    cluster.start()
    upload_customer_map(cluster, 600_000)
    # A replacement leaves c with the state alone, since a log would be a large share of so little data.
    cluster.replace_disk("c")
    cluster.start_coordinators("c")
    cluster.wait_until_ready()
    time.sleep(3)
    cluster.stop_processes("c")
    directory = cluster.get_data_directory("c")
    mount_disk(directory, str(int(sum(path.stat().st_size for path in directory.rglob("*") if path.is_file()) * 60 / 44.6)))
    cluster.start_coordinators("c")
    cluster.wait_until_ready()
    cluster.stop_processes("c")
    invert_bytes(max(directory.glob("current/state/*.sst"), key=lambda path: path.stat().st_size), 8, 8)
    cluster.start_coordinators("c")
    cluster.wait_until_ready()
    assert (directory / "set-aside-1").exists(), "the corruption was not detected"


@case()
def follower_repairs_truncated_blob_files(cluster):
    cluster.start(is_exact=False)
    regions = [f"region-{index}" for index in range(12)]
    for region in regions:
        cluster.add_edge(region, region=region)
    epoch = get_epoch() + 2
    sleep_until(epoch + 1, 8)
    name = cluster.find_follower()
    # The restart opens the files.
    cluster.stop_processes(name)
    cluster.start_coordinators(name)
    cluster.wait_until_ready()
    paths = list(cluster.get_data_directory(name).glob("current/state/*.blob"))
    assert paths, "the state has no blob file"
    for path in paths:
        os.truncate(path, path.stat().st_size // 2)
    expect_repair(cluster, name, epoch, regions)


@case()
def follower_repairs_blob_files_with_corrupt_footers(cluster):
    cluster.start()
    # At this rate, history's tables are stored in blob files.
    cluster.start_exporter("e1", samples_per_second=50)
    cluster.add_edge("e1")
    epoch = get_epoch() + 2
    sleep_until(epoch + 1, 9)
    name = cluster.find_follower()
    # Which file has the epoch's tables depends on the epoch's position in its minute.
    for path in cluster.get_data_directory(name).glob("current/state/*.blob"):
        invert_bytes(path, 30, 4)
    sleep_until(epoch + 3, 5)
    expect_repair(cluster, name, epoch, ["fra"])


@case()
def machine_check_fails_while_another_members_disk_is_stalled(cluster):
    cluster.create()
    mount_disk(cluster.get_data_directory("a"), "128M", is_ext4=True)
    cluster.start_coordinators()
    cluster.wait_until_ready()
    cluster.add_edge("e1")
    time.sleep(15)
    cluster.run_client("machine", "check", "b")
    with freeze_disk(cluster.get_data_directory("a")):
        time.sleep(40)
        result = cluster.run_client("machine", "check", "b", check=False)
    assert result.returncode != 0, f"machine check permits a stop of b: {result.stdout}"
