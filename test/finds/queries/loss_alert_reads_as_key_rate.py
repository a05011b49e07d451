"""testfeeds-4: the command line prints a loss alert as the rate of the rule's key. Library: queries/lib."""
import csv
import io

from cluster import IS_CONTROL, Cluster, build_flow, get_epoch, require, run_scenario, sleep_until

KEY_RATE = 2000


def check_alert_rows():
    with Cluster(machines="a") as cluster:
        cluster.set_customers({"Acme": "10.0.0.0/24"})
        cluster.enroll_edges("fra", "e1")
        flows = [build_flow(10 * KEY_RATE)]
        cluster.start_edge("e1", flows)
        cluster.wait_for_complete_epoch("-d", "customer")
        # The control fires an ordinary alert. The trigger's threshold is passed only by the loss.
        threshold = KEY_RATE // 2 if IS_CONTROL else 10 * KEY_RATE
        (cluster.directory / "alerts.yaml").write_text(f"rules: [{{name: Flood, dimension: customer, key: Acme, above: {threshold}, unit: packets/s}}]\n")
        cluster.run_admin_command("alerts", "set", "alerts.yaml")
        cluster.set_traffic("e1", flows, drop_count=0 if IS_CONTROL else 1_000_000)
        sleep_until(get_epoch() + 2, 6)
        cluster.print_command("count", "-d", "customer", "Acme")
        firings = cluster.fetch_answer("alerts", "history")
        require(len(firings) == 1, f"{len(firings)} alerts have fired, expected 1")
        has_bug = False
        for command in (["list"], ["history"], ["show", firings[0]["id"]]):
            table = cluster.print_command("alerts", *command).stdout
            text = cluster.print_command("alerts", *command, "--format", "csv").stdout
            row = next(csv.DictReader(io.StringIO(text)))
            if float(row["lower"]) > 2 * KEY_RATE:
                has_bug |= any("loss" not in output.lower() and "lost" not in output.lower() for output in (table, text))
        return has_bug


run_scenario(check_alert_rows)
