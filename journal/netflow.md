# NetFlow and IPFIX

Most networks of 20 to 300 devices have routers that speak only these protocols. Flow records do not fit the promises as they stand: they are late, of unknown size when lost, and meaningless without a template and a rate that arrive separately.

## The decoder

goflow2's decoders allocate a slice and an interface value for each field, so they cannot be twice as fast as goflow2. Ours compiles a template into a table of offsets by *slot*, one for each element that is read, and a record is then read in place. NetFlow 5 is one more template. tshark's values for 23 captures are the reference. `FuzzReceiver` passes series of datagrams through the decoder and the seal. An hour on one core, 7.7 million inputs, found nothing; that was before the second version of the sequence tracker below.

| Question | Options | Choice |
| --- | --- | --- |
| A set precedes its template | Drop it, as tshark's first pass does; hold it | Hold it until the epoch ends. One capture then has 66 sampled packets and not 48, as in `tshark -2`. Sets are replayed once, at the end: a replay at each new template is quadratic for a hostile sender. |
| Reverse counters of a biflow | Add them to the forward ones; ignore them | They are the opposite direction, or the declared one on a mirror port. `analyze` without a direction warns and leaves them out, as it does post counters. |
| A declared direction contradicts a record's | Trust either | Loss. softflowd sets `flowDirection` by the order of the addresses, so trusting the record hid half of its traffic, and trusting the declaration would count a router's two directions twice. `ignore_direction` declares the first case. |
| An unlisted sender | Missing; decode it for a bound | Degraded without a bound. One stray datagram must not blank an edge, and must cost no memory. |

## Sequence numbers

RFC 7011 numbers a message by the records before it, options records included. pmacct does so. softflowd 1.1 states the count *after* the message, without options records. With the RFC's rule, each of its datagrams that differs in size from the previous one is a gap or an overlap.

1. The first version kept all four numberings as candidates, and dropped those that a pair of datagrams refuted. A test with datagrams of 1, 2, (3, lost) and 4 records then showed no loss: softflowd's numbering explained the gap exactly. Quiet exporters would meet that often.
2. Now one numbering is in force. If only another explains a pair, it takes over, and the gap stands until a later pair refutes the old one too. A loss can hide only behind two coincidences in a row.
3. Of several numberings that explain a pair, the first was taken. If most datagrams have equal sizes, two wrong ones then alternated, with a gap at each template refresh. Now the one that has failed least is taken. Sixteen quiet softflowd processes each sent to both versions for 16 epochs: four had recurring gaps before, and none after. In both versions, four began with 2 to 7 epochs of `template_unconfirmed`, which a single false gap causes.

sFlow's tracker is a window of 64 datagram numbers, tied to its rules for agents that share an identity. It cannot hold ranges of records, so only the socket, the lists, the digests of duplicates, the detection of silence and the bound of loss are shared, in `input/telemetry`.

A restart must be decided before a datagram is decoded, since its templates may have changed, and its record count is known only after. So `isRestart` reads the header alone.

## Silence

A timeout alone would report a busy router that is cut off as complete and idle for a minute or two. sFlow's rule applies too: twice the longest recent pause. Its first use with softflowd marked a healthy epoch. The cause was real: libpcap held the packets of a 250 packets/s background for seconds, until a block was full. The test's background became 3,000 packets/s.

## Stopped domains

Silence was first judged for the whole exporter, so one line card could stop for good while the answers stayed complete. sFlow judges each sub-agent, and each domain now has the same rule.

| Question | Options | Choice |
| --- | --- | --- |
| A domain is silent, and others send | Missing; degraded by its last load | Degraded, as for sFlow. Missing would discard the other cards' counts whenever an idle card has a long template interval. For flows, the load is multiplied by `max_delay` plus the epoch, since one export can hold that much. |
| When the expectation ends | With the templates, after 24 hours; at a reload; at the exporter's retirement | At the retirement. The first two would make a dead card complete without anyone's decision. The load is stored, so a restart of the edge keeps the bound. |
| An exporter restarts with other IDs | Degraded until retired; replace the stopped domains | Replace them, but only if every domain that still sends began after the stop. |

## A lost redefinition

If the datagram that redefines a template is lost, and the new records have the old length, they decode without an error. Only the epoch of the gap was marked. The same holds for a lost announcement of a rate, for an undecodable datagram, for a drop in the socket, and for stored templates after a restart of the edge. Each template and announcement now has the index of the datagram that last stated it, and an epoch that uses one from before the latest loss is marked.

| Option | Effect of one lost datagram, with templates every 30 minutes | Choice |
| --- | --- | --- |
| Discard the templates, or treat the records as lost | The edge is missing for up to 180 epochs, and their counts are gone for good, although the template has almost never changed. So it is after each restart of the edge. | No |
| Count them, with `counted_loss` | The answer would claim that its bounds allow for the loss. A flow's misread counter has no bound. | No |
| Count them, with a reason of its own that has no bound | Up to 180 epochs are partial, and keep their counts. | Yes: `template_unconfirmed` |
| Mark only if the refresh differs | Healthy links stay complete, but the epochs before that refresh are complete and wrong. | Only in addition |

A lossy link with a long interval is then partial most of the time: with a loss every L and a refresh every R, about R/(2L) of it, by calculation. The manual's settings for routers have an R of 10 to 30 s. `fixed_templates: true` lifts the mark, and the log names it.

The first idea relied on gaps alone, which is not enough for IPFIX: its numbers count data records, so a lost message of templates leaves none. A redefinition of an IPFIX template that was in use therefore marks the epoch in which it arrives, as does one that is reordered with its data.

## Evidence that comes after the seal

A lost datagram shows at the next one. The seal did not wait for that unless the silence could hold a whole datagram and four records more, although one flow record can be most of an epoch. It now waits for the next datagram of each domain that has sent in the epoch: up to 1.2 s for flows, and for packets only if the domain is busy enough to be overdue by 2 s. On real processes, with a datagram every 0.8 s and the last of an epoch dropped, that epoch is now missing with `sequence_gap`. The cost is freshness: an edge with a quiet domain of flows reports up to 1.2 s later, and the default epoch waits for it.

The rest has two parts. Until a quiet domain's next datagram, or the next options record, the edge has received exactly the same bytes as from a healthy exporter. Whatever answers in that time must give both the same answer, so it is either wrong for one or partial for both. That part is in the fault model. After the evidence, the edge knows which earlier epochs it concerns, and a first version still left them complete, because a summary is written once.

| Option | Result |
| --- | --- |
| Mark every epoch that nothing has confirmed | With options every 60 s, that is at least five epochs of six, for every healthy router. `partial` would mean nothing. |
| Hold the summary until the evidence | The wait is the exporter's refresh interval, by default up to 30 minutes. An epoch waits 3 s. |
| Send a second summary, which withdraws the first as a conflict | It discards acknowledged counts of all the edge's exporters, and reports a duplicate credential. |
| State in the later summary how far back it reaches | That is as durable as a summary, but every query would have to read the coverage from its end to the present. |
| An uncertain span of the catalog, as after a recovery | It marks whole regions as `roster_unconfirmed`, and names neither the edge nor the cause. |
| **Amendments:** the catalog has a set of epochs for each edge | Chosen. `coverage.Decide` adds them to every answer, whatever its source, so no stored table changes. |

The edge stores its amendments as long as history can last, sends a change at most every 30 s and when it stops, and repeats them whenever a leader sends its configuration. The catalog keeps 256 spans for an edge, and beyond that joins the closest, which only marks more. A gap that is known at the seal needs none, so a busy domain on a lossy link causes no change of the catalog.

A change reaches back at most an hour, the lifetime of an announcement. Without that limit, a router with `default_rate: 1` on which sampling is switched on would make its whole past partial for good. The epoch of the evidence still takes the whole correction of the bounds. sFlow has no amendments for what only its counter samples reveal.

### What an independent test found

| Trigger | Before | Now |
| --- | --- | --- |
| A restore of a backup that has an epoch, and lacks its amendment | The recovery marks only the time after the backup. The epoch lost its mark until the edge's next repetition, up to 10 minutes later, and for good if the amendment was a day old. | On real processes, the mark returned 1 s after the activation. |
| The edge stops within 30 s of its previous amendment | The next one waited for a restart. | It is sent at the stop. |
| More than 32 gaps in 30 s | The oldest gap absorbed each further one, and so never ended. With 2% of 500 datagrams/s lost, 14 of 15 epochs had `late_evidence` in place of a bound. Each epoch's bound also had all earlier loss: ten times its own after ten epochs. | Gaps merge only within an epoch. |
| The edge's clock steps ahead, as after a boot | The gap across the step amended all that it skipped, which nothing can undo. | A gap amends at most `silence_timeout`. Later epochs are marked as silent. |
| Two samplers are announced, of which the first has the guessed rate | The first reset the guess, so the records of the second stayed complete and wrong. | Only another rate resets it, or an hour without a guess. |
| A new options template has a sampler's new rate | Later epochs were missing, and earlier ones complete. | They are amended. |
| 300 or 3,000 amended edges in another layer | `coverage.Decide` took 41 or 460 µs for one edge, in each region and step. | 2 to 3 µs, as without any. These are single runs on a loaded machine. |

The mark arrived through a relay, across a leader change, after a rolling upgrade from 94e35a2e, and 5 s after shard 0 had returned. Until then the epoch was unmarked, although the edge's own shard had seen the call.

### Amendments while shard 0 is unreachable

That last case was first added to the fault model. This was a mistake: the shard had the evidence, and answered as complete. `TestAmendmentIsAnsweredWithoutTheFirstShard` showed it for epochs, pulls, history, rows, the fleet view, the export and a series. Only the chosen option was built.

| Option | Result |
| --- | --- |
| Mark every answer of a layer of flows while shard 0 is unreachable | Every such outage would make all their past partial, also for healthy exporters. |
| Keep the amendment in the memory of the coordinator that was called | Its followers lack it, and a restart loses it if the edge has stopped. |
| Store amendments only on the edge's shard | A move leaves the earlier epochs on another shard, which would never learn of them. |
| **A pending amendment in the shard's store, as for a join** | Chosen. The edge's call ends with one command on its own shard. The leader forwards it, and the change of the catalog deletes it. |

A shard's reply has the pending spans of the query's epochs, so a router with an older catalog sees them. If the shard's catalog is newer than the caller's, it has that catalog's spans too. A router asks again only once, so a span that became a change during the second attempt would otherwise be in neither. The fleet view and the export of rows now get their marks from the shard that has the epoch. That also ends the export's second listing of a gap after a move.

The cost is one further command for each amendment, on the edge's shard. Two limits remain: an edge that reaches no coordinator cannot tell anyone, and the shard that a region has left learns of an amendment only through the catalog.

A quiet domain on a lossy link still changes the catalog, at most 2,880 times a day for each edge. Compaction deletes those changes as it does joins.

## Faults that a review of the decoder found

Each gave a complete and wrong answer, and has a test in `fields_test.go`.

- A record took the rate of another domain or template. When its own was announced, and differed, nothing was marked: only a change of one announcement and of `default_rate` was.
- A biflow's reverse packets had the forward TTL. They also counted in the direction that `sampled_direction` excludes, whose epochs that exporter's loss does not mark.
- `udpDestinationPort` served every protocol and `tcpDestinationPort` none, so a template with both gave TCP the port 0.
- A template whose two counters had an invalid length was taken for one of events.

pmacct's nfprobe (NetFlow 5, 9 and IPFIX) and softflowd (5, 9 and IPFIX biflows) gave exactly the packets and bytes of 20,000 known frames on live edges. At 1 in 10, all 12 of nfprobe's intervals held.

## Bounds of flows

- A record is never sampled, and the sample memory drops whole epochs instead of thinning them. One record can be most of a key, so equal probabilities would give a variance that no summary states.
- A record states a mean length. With one packet in 50 of 9,000 bytes and the others of 40, the mean square is 34 times the square of the mean. An edge with sampled flows therefore sends 0 and the maximum length as its range, and the existing formula gives `bytes x maximum x (N - 1)`. 487 of 500 intervals held on that traffic. Sample rows add the same term. Relays do not add such summaries.
- A change of rate is known only at its announcement. Each sampler therefore counts what it has scaled since its last one, and that is added to the bounds when the next differs.

## Speed

The goal was twice the faster of goflow2 and nfacctd. The limit is about 220 ns a record: 190 for decoding and two tables (`BenchmarkRecord`), and a share of the 2 µs or so that a datagram costs in the kernel. [Edge performance](../docs/internals/edge-performance.md#a-netflow-edge) has the result: 2.0 to 2.2 times nfacctd at saturation, and 1.1 to 1.2 times at 100,000 records/s. The machine's load average was 100 to 250.

| Change | Before | After |
| --- | --- | --- |
| Read every 4 ms, through an epoll instance of its own; with the three below | 0.60 to 0.65 million records/s of CPU at 100,000 records/s | 0.78 to 0.84 million |
| Keep each interface's hash and its total's pointer | 214 ns a record in `BenchmarkRecord` | 191 ns, with the next; single runs |
| No digest lookup for the next datagram in a sequence | 6.3% of the profile | absent |
| Size the digests' map in advance; an array of recent interface names | 6.8% and 3.2% of the profile | not measured by themselves |

I expected wake-ups to be nearly all of the cost at a low rate, and they were about a quarter. At saturation the profile is flat: 27% kernel, 17% tables, about 20% decoding.

A later profile at 100,000 records/s had 18% in `unix.Recvmsg`, which also calls `getsockopt` and allocates an address for each datagram, 14% in the runtime's scheduler and monitor, 21% in the tables, 6% in the sample memory and 4% in the seal. The seal was thus a wrong guess. These are three alternating runs of 20 s each, at a load average of 40 to 140:

| Change | Million records a CPU second, before | After | Kept |
| --- | --- | --- | --- |
| `recvmmsg`, 32 datagrams a call, without telling the runtime | 1.22, 1.32, 1.19 | 1.42, 1.44, 1.38 | Yes |
| Then read every 8 ms, not 4 | 1.41, 1.46, 1.40 | 1.57, 1.50, 1.56 | No: it halves the burst that the socket's buffer holds |

nfacctd had 0.87, 0.84 and 0.79 million beside the first row, so the edge is at 1.6 to 1.8 times that, and was at 1.4 to 1.6. The goal of 2 is missed at this rate. The edge fills six tables and its sample memory, where nfacctd fills one table.

Two early runs shared one network namespace and so one port, and were discarded.

## The delay

| Part | Options | Choice |
| --- | --- | --- |
| An edge in the wrong layer | Check on the edge; refuse the connection; refuse each summary | Each summary states its delay, and the shard refuses it. A spool can outlive a change of configuration, and an old edge knows no layers. The shard commits a missing summary with `wrong_layer` instead: a plain refusal left `no_summary`, and made every epoch wait for the edge. |
| Bills | Add the tail and subtract the head; two further ranges | Two ranges, so that each bound comes from one interval and keeps its confidence. |
| Percentiles | Wire-time bounds in five-minute history; from minutes; refuse | Refused. At 70 s, minutes give 3/5 and 7/5 of a steady rate, and five-minute steps 0 and twice. Storing the bounds would change the format of history. |
| Rules | `for` as consecutive epochs; the mean | The mean. A steady flow with an active timeout of 30 s is 3, 0 and 0 times its rate, so a run of epochs never forms. Unpushed dimensions are refused, since a pull of a range would block the evaluation of all rules. |
