# Alerts: one cursor on the feed, one record for each rule

## Problem

Alerts had 37 recorded bugs. A third were about traffic that no rule had read in its epoch. Five mechanisms each covered one cause: notes of late arrivals in ingest, a replicated blob of pending notes, a renewal of notes when history lagged, an inferred start of an outage after a restore, and a scan range in each rule. Each dated something by inference, and two known issues were left between them.

The state was one JSON blob with three writers. A change of the rules was committed there, and copied to the catalog later, so a copy that the retry loop made had no actor in the audit log.

## Decision

**A minute is due when a shard's history has it at a higher revision than the rules have evaluated.** The evaluated revision is the sum of those of its epochs, which the state had already, and stays as one number when they leave the 30 minutes. No cause is named, and ingest knows nothing of alerts.

| Option for the listed revision | Result |
| --- | --- |
| The store's feed | Rejected. The cutoff deletes an entry, so a summary that arrives and expires during an outage leaves no trace. |
| History's markers | Chosen. They last two days, and rise only once a query can see the summary, which also replaces the wait of 30 s and the hour of retries. |
| A revision for each rule's scope | Rejected. Markers have no scope, and 64 rules on 12 shards would store 1.1 million numbers. |

A revision does not name edges, and the manual gives the error about late traffic only to the rules of the late edge. The shard's leader therefore compares the feed with that of its last listing, in memory. The hint is used only if it explains the whole gain, so losing it widens an error and hides nothing.

A revision that falls lowers the cursor. Keeping the maximum would spare the error after a refill, but a lost summary and a new one could then cancel.

The cost: after a restore of the first shard, every minute since the backup is due, since nothing shows what the lost state had read. The old design skipped those minutes to avoid repeats, and so missed floods. A repeat is one late alert for each key.

## The state

The head, the rules, the cursor and each rule are parts of one blob, written in one command with one version. A step encodes once, where it encoded twice, and replicates only the parts that differ. Only the leader writes. `alerts set` commits a catalog change on any member of the first shard, and every read applies the catalog's rules to the state.

Until feature version 4 the state keeps the form of 94e35a2e, so the lead can pass between releases in both directions. The cursor is a further member, which that release drops. It then begins again at the oldest evaluated epoch.

## Measured

A real eBPF edge's bursts (`test/capture`, 5 in each of 3 alternating runs, on a busy machine) were posted after a median of 680 ms with 94e35a2e and 675 ms now. The slowest took 5.9 s and 0.99 s, both probably from the machine's load.

The goal of smaller packages was missed: `alert` and `alerting` went from 5,735 lines to 5,878 with this change. The notes and inferred outages were about 600 lines, but the minutes' listing, the records and the API's types took more. What remains large is the clearing with missing edges, the pulls and the delivery, each of which the manual promises.

## Wrong guesses

- **"The minute of the shard with the gain is enough."** Two shards had half a flood each. The second shard's minute was evaluated before the restored first had its spool, and the spool was then evaluated as epochs, which the second had deleted. An epoch whose answer lacks a deleted part now makes its minute due.
- **"Applying the catalog's rules inside the step's write is free."** A changed rule resolved an alert and fired one with the same labels in one write, so history never saw the end. New rules get their own write.
- The error about split prefixes was visible only because the old scan ran 30 s after the error about late traffic began. A rule now shows both.

## Not done

The evaluation reads no clock and no manager, but asks its `source` for each answer, since a missing edge or a full top decides which further answers it needs. A list of answers as an argument would need a loop of rounds, for no gain in tests. In memory, the alerts of all rules are still one list, because the limits on resolved alerts and the order of delivery span rules.

## The size after thresholds and baselines

Without tests, the two packages had 5,299 lines in release 94e35a2e, and have 7,602. By the net lines of their commits, thresholds by key are 844 of those and baselines 317. Announcements are a package of their own. That leaves 6,441, so the goal stays missed by 1,142. The largest additions are the fallback (296), delivery to each Alertmanager and through proxies (243), labels, relays and layers (248), and the alerts that a restore has lost (133).

A search for unused declarations and for repeated blocks of six lines found none. The fallback's step repeated the first shard's, and merging them saved 3 lines. A smaller size would need a promise of the manual to go, such as clearing while edges are missing, or the pulls of late epochs.
