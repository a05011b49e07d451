# Journal

Each file records one design decision: the problem, every option with its numbers, and what failed. Entries describe the code as it was when they were written. [`bugs/`](bugs/) has one file for each bug, and [Open bugs](open-bugs.md) lists those that remain, with their tests. The scripts that those name no longer exist, and [a table](process-tests.md#the-cases) gives their Go tests.

## Sampling and summaries

- [The sampler](sampler.md)
- [The keyed table](sketch-table.md)
- [Rounding and encoding a summary](summary-encoding.md)
- [Directions in a summary, and what old data means](summary-directions.md)
- [Saving bytes with state that edges share](summary-shared-state.md)
- [Both directions](directions.md)
- [The interval formula](interval-formula.md)
- [Keys of up to three fields](wide-keys.md)
- [src_asn and src_country](derived-fields.md)
- [Key lists](key-lists.md)
- [The uplink budget](flood-budget.md)
- [Lists that precede a flood](flood-lists.md)
- [Site relays: the statistics and the store](relay-statistics.md)
- [Sample rows](sample-rows.md)

## Allocation

- [The solver](allocation-solver.md)
- [Accuracy at the hour's lowest load](allocation-baseline.md)
- [Splitting the variance between sampling and rounding](allocation-byte-price.md)
- [The envelope, the default budget and slack](allocation-envelope.md)
- [Promises that full tables broke](allocation-full-tables.md)
- [When an edge hints, and when it gets a plan](allocation-hints-and-plans.md)
- [Forecasts and moving traffic](allocation-moving-traffic.md)
- [Tapered promotion](allocation-tapered-rounding.md)
- [Watched keys](allocation-watches.md)
- [Byte targets](allocation-byte-targets.md)
- [Overrides](allocation-overrides.md)
- [The first epoch and the reserve](allocation-reserve.md)

## Inputs

- [The eBPF program](ebpf-program.md)
- [Geometric gaps and per-CPU batches](ebpf-gaps-and-batches.md)
- [Restarting an eBPF edge without losing an epoch](ebpf-handover.md)
- [Checking the eBPF totals against the interface](interface-counters.md)
- [Drops after the count, and stacked devices](egress-drops.md)
- [Counting the packets that XDP drops](xdp-drops.md)
- [A tunnel beside another interface needs a declaration](distinct-interfaces.md)
- [Balancer tunnels and link headers](balancer-tunnels.md)
- [Capture files](capture-files.md)
- [From a batch of frames to the tables](packet-path.md)
- [sFlow](sflow.md)
- [sFlow: declare what a datagram cannot show](sflow-declarations.md)
- [NetFlow and IPFIX](netflow.md)
- [Learning an exporter's numbering](netflow-numberings.md)
- [Why an edge with a silent exporter is missing, and keeps its counts](silent-streams.md)
- [Customer lookup](customer-lookup.md)
- [Customers that share an address](customer-ports.md)
- [Customer maps as patches](customer-map-patches.md)
- [Late customer maps](late-customer-maps.md)
- [Counting an epoch again under a late map](recounts.md)

## Edges

- [Handing epochs between workers and the edge](meter.md)
- [The cost of a quiet edge](quiet-edge.md)
- [The spool and the epoch loop](edge-spool.md)
- [A day in the spool of a busy edge](spool-capacity.md)
- [Refill](refill.md)
- [The cost of an edge's connection](edge-connections.md)
- [When an edge dials](edge-dialing.md)
- [How an edge finds the leader](edge-failover.md)
- [Autoscaling](autoscaling.md)
- [Hosts that the cluster does not know](unknown-hosts.md)
- [Proving a lost join with a receipt](join-receipts.md)
- [Connections: slow lookups, dead links and proxies](connections.md)
- [The edges' CPU with sample rows and cold caches](edge-cpu-with-rows.md)
- [Threads that sleep and wake](wakeups.md)

## Replication and recovery

- [How the replica stores and moves an epoch](replica-storage.md)
- [A returning member copies only what differs](returning-member.md)
- [Scheduled backups](scheduled-backups.md)
- [How fast the leader is replaced](replica-failover.md)
- [A slow leader hands over](slow-leader.md)
- [What a new leader does first](new-leader-work.md)
- [Elections under congestion, and an idle group](election-timeout.md)
- [The restart rule](restart-rule.md)
- [Linearizable reads within 20 ms](read-barrier.md)
- [The feature version](feature-version.md)
- [Activation replaces the merge of catalogs](activation.md)
- [The roster after a restore](catalog-recovery.md)
- [A restore drill next to the live shard](restore-drill.md)
- [The first epoch of a catalog change](catalog-dates.md)
- [Fences for whatever narrows the roster](edge-fences.md)
- [Shards](shards.md)
- [Several shards on the same machines](shared-machines.md)
- [Moving a region between shards](region-moves.md)
- [A control shard without regions](control-shard.md)
- [One previous release](one-previous-release.md)
- [The coordinator's parts, and one schema for calls between coordinators](peer-protocol.md)
- [Writing a summary once](segments.md)

## Ingest and history

- [Ingest and fan-in control](ingest-fan-in.md)
- [What competes with an epoch's burst](burst-costs.md)
- [One burst an epoch over long, lossy paths](wide-area-bursts.md)
- [What the state machine stores](store-layout.md)
- [The cache of merged epochs](epoch-cache.md)
- [Merging an epoch](merge-speed.md)
- [Regions first, or the fleet first](region-first.md)
- [Running sums](running-sums.md)
- [Followers that do not merge](leader-reads.md)
- [Idle coordinators](idle-coordinators.md)
- [Freshness: what the coordinator does at a boundary](coordinator-speed.md)
- [The CPU and memory of a coordinator](coordinator-capacity.md)
- [History: who computes it, and what a day's query reads](history.md)
- [The cost of writing history](history-speed.md)
- [Late summaries](late-summaries.md)
- [One path for live and late summaries](one-summary-path.md)
- [Granting backfill by epoch](backfill-by-epoch.md)
- [Regional bills by the day](billing-days.md)
- [Where the time goes in `global`](where-the-time-goes.md)
- [Edges and coordinators on separate machines](separate-machines.md)
- [The direct path at half the cost](direct-path.md)
- [Decoding a live summary once](decode-once.md)
- [The leader's CPU at 4,000 edges: third attempt](leader-cpu.md)
- [The peak memory of a shard's members](leader-memory.md)
- [Connections without a goroutine](idle-connections.md)
- [The relay's process: channels, routes and batches](relay-process.md)
- [What is left of the bytes, the CPU and the delay with relays](relay-costs.md)
- [History within a disk budget, for thousands of regions](history-budget.md)
- [Summing only the keys that history keeps](history-presampling.md)
- [Storing counts at the precision that they have](history-packed-counts.md)
- [Compactions of history](history-compactions.md)
- [History under overload](history-overload.md)
- [The record of an outage](history-templates.md)
- [What sample rows cost the coordinators](cost-of-sample-rows.md)

## Queries

- [One decision of coverage](coverage.md)
- [What a range covers](range-coverage.md)
- [Which edges the default epoch waits for](disconnected-edges.md)
- [Pulling detail from the edges](pulls.md)
- [The default source of a filtered query](default-source.md)
- [Ranking equal keys across shards](ranking-ties.md)
- [Query speed](query-speed.md)
- [Scans of sample rows](row-scans.md)
- [Changes and percentiles](changes-and-percentiles.md)
- [The estimate of a percentile](percentile-estimate.md)
- [API limits and client failover](api-limits.md)
- [Web page](web-page.md)
- [Making the page's figures hold](page-figures.md)
- [The page: an opening view, stacked charts, and many regions](opening-view.md)
- [Export by steps, and the keys of /metrics](step-export.md)
- [Percentiles of all customers](percentiles-of-all-customers.md)
- [Labels](labels.md)
- [Layers](layers.md)
- [Status and the verdict with 4,000 regions](many-regions.md)
- [One selection of keys for all coordinators](shared-rankings.md)
- [Abridged lists of missing edges](abridged-coverage.md)
- [Batched pulls](batched-pulls.md)
- [Summaries before queries](query-budget.md)
- [The memory of reads](read-memory.md)
- [One resolver of names](name-resolution.md)
- [Named tokens, a proxy's users and the audit log](named-access.md)
- [Tokens for one customer](customer-tokens.md)

## Alerts

- [Where alert state lives](alert-state.md)
- [An alert's evidence](alert-evidence.md)
- [Standing queries](standing-queries.md)
- [Alerts for late summaries, and for more than 50 keys](late-alerts.md)
- [Rules that could drop a service](unproved-rules.md)
- [Alerts: one cursor on the feed, one record for each rule](alert-feed.md)
- [Alerts without the first shard](alert-fallback.md)
- [Thresholds by key and by group](alert-thresholds.md)
- [Baselines of alerts](alert-baselines.md)
- [Announcing filter rules by BGP](alert-announcements.md)
- [Verifying a filter rule on the traffic that it drops](route-verification.md)

## Tests, figures and layout

- [Generating 1.3 G packets an epoch, with exact counts](workload.md)
- [A model test of every read](model-test.md)
- [Cutting the power after each write of a procedure](procedures-test.md)
- [One harness in virtual time, and recovery as independent steps](test-harness.md)
- [One harness for the tests on real processes](process-tests.md)
- [Checking the promises under faults](fault-checks.md)
- [A check of the tests that changed with their code](test-changes.md)
- [The checks after the last fix](final-checks.md)
- [The baseline](baseline.md)
- [The comparison with sFlow into ClickHouse](clickhouse.md)
- [Runs on many machines](scale-runs.md)
- [The redesigned coordinator on real machines](worldwide-runs.md)
- [The edge's figures against their first goals](edge-figures.md)
- [Figures of the first release](first-release-figures.md)
- [Figures of the third release](third-release-figures.md)
- [What the fixes after 2b44958 cost](fix-costs.md)
- [What the fixes after 069217c1 cost](bug-round-costs.md)
- [Grouping the packages by process](package-layout.md)
- [Deployment: what a first installation found](deployment.md)
- [A first start from secrets and empty volumes](containers.md)
- [The manual and the internals](manual.md)
