"""Checks of answers against the packets that were sent. Library: test/finds/operator."""
from operator_cluster import *


def run_logged(cluster, *arguments, **options):
    result = cluster.run_client(*arguments, check=False, **{"timeout": 200, **options})
    log_step(*arguments, "->", result.returncode, result.stderr.strip()[:300], result.stdout.strip()[:160].replace("\n", " | ") if arguments[0] != "status" else "\n" + result.stdout)
    return result


def start_host(cluster, name, token_file="join-token.yaml", binary=None):
    if name not in cluster.edges:
        number = len(cluster.edges) + 1
        cluster.edges[name] = Edge(name, number, cluster.first_port + 80 + number)
    host = cluster.edges[name]
    cluster.start_process(name, "edge", "--join-token", token_file, "--join-name", name, "--data-directory", f"data-{name}", "--sflow", f"127.0.0.1:{host.port}", binary=binary)
    host.is_sending = True


def classify_answer(cluster, answer, first_epoch, end_epoch, names=None):
    """Return "refused", "partial", "exact" or "WRONG ...". An edge with is_excused epochs may have traffic outside its enrollment."""
    if not answer:
        return "refused"
    rows = {row["key"]: row for row in answer["results"]}
    for name, edge in cluster.edges.items():
        expected = edge.count_packets(first_epoch, end_epoch) if names is None or name in names else 0
        excused = sum(edge.sent_counts[epoch] for epoch in range(first_epoch, end_epoch) if epoch in getattr(edge, "excused_epochs", ()))
        row = rows.get(edge.key, {"lower": 0, "upper": 0})
        if row["lower"] > expected or not answer["partial"] and row["upper"] < expected - excused:
            return f"WRONG {name} expected {expected}: {row}"
    return "partial" if answer["partial"] else "exact"


def check_epochs(cluster, first_epoch, end_epoch, *flags):
    verdicts = {}
    for epoch in range(first_epoch, end_epoch):
        answer = cluster.count_range(epoch, epoch + 1, *flags)
        start, end = epoch, epoch + 1
        if answer:
            start, end = (int(datetime.datetime.fromisoformat(answer[key].replace("Z", "+00:00")).timestamp()) // 10 for key in ("start", "end"))
        verdicts[epoch] = classify_answer(cluster, answer, start, end)
        if verdicts[epoch] != "exact":
            log_step(epoch % 1000, end - start, verdicts[epoch], describe_answer(answer).split(", counts")[0], "" if answer else cluster.last_error[:200])
    log_step("verdicts", collections.Counter(verdicts.values()))
    return verdicts


def print_log_tails(cluster, names, line_count=6):
    for name in names:
        print("==", name, *[line[:420] for line in (cluster.directory / f"{name}.log").read_text().splitlines()[-line_count:]], sep="\n", flush=True)
