# alerts-11 and testclients-4: outages that raised no shipped alert

**Found by** the reviews of the alerts and of the clients. With the first of two shards stopped, only a warning was pending. With every egress-only edge dead, the metrics said complete.

**Cause.** Any shard's `sketchmon_answer_available` satisfied `SketchmonUnavailable`. The egress metrics were written only while an edge covered egress, and ingress counts an exempt edge as covered.

**Fix.** `SketchmonUnavailable` also fires while `sketchmon_alert_errors` is absent, which needs the first shard, and which a scrape now reads beside the answers. The absence of `sketchmon_answer_partial` was the first idea, but another group of machines still exports that. The egress metrics are also written while an edge is enrolled with egress, and `SketchmonEgressCoverageLow` reads them.

**Tests.** `deploy/prometheus/rules_test.yaml`, `TestEgressMetricsOutlastTheLastEgressEdge` and `TestSlowAnswersDelayNoMetricOfTheAlerts`. Each fails when its part of the fix is reverted. **Cost.** A scrape of a fleet without egress reads the roster.
