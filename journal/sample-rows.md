# Sample rows

## Problem

Right after an NTP flood, `top --customer C -d src_asn+protocol+src_port` gave ±5%. Sixteen minutes later it gave "not found", and an edge's restart lost even those minutes. A flat sample of 1 in 32,768 has 2 rows of a 30 s reflection.

## Where the rows live

Throwaway models at 4,000 edges compared three options. Rows on the edges' disks cost no uplink, but 22 to 58 GB on the hottest hosts, and they vanish with an autoscaled edge. Rows on the coordinators cost 0.8 to 0.9 MB an epoch and about 37 GB. Both together add nothing until users need finer keys. The coordinators won.

## Decisions while building

| Question | Options | Choice |
| --- | --- | --- |
| How often a row is replicated | Commit each block, and later the sorted chunks; or keep the blocks in the leader's memory and answer after the chunks' commit | The second. It halves the Raft bytes, and needs no index or deletion of blocks: the markers are the index. An edge waits up to 10 s for its answer, and a failover only repeats calls. |
| How plans travel | A message of their own; or with the next acknowledgement | The second. It costs no packet. The edge draws one epoch later, which also lets the plan use that very epoch's counts, so a flood cannot exceed the budget while the leader is reachable. |
| Weights | Powers of two; or integers with 4 significant bits | Integers. Powers of two leave up to half of a budget unused. |
| The customers' table | Weights; or levels of usual traffic, with a scale in each plan | Levels. The table then does not depend on the budget, and changes hourly. |
| Tiers | Two; or five | Five. With two, a day is about 70 million rows, and 30 days are 2 billion. |
| Small chunks | Parquet for all; or the block's own encoding below 1,024 rows | The second. Each late edge adds chunks of a few rows, and a footer has about a kilobyte. |
| A range until now | Rows and a pull of the last 80 s; or rows alone | Rows alone, with `not_ended`. Each refresh of a dashboard would otherwise spend a pull. |
| Rises | Also the customers of firing alerts | Not built. Only the first shard's leader knows them. |

## Measurements

[Internals](../docs/internals/sample-rows.md#measurements) has the commands and the current figures. A real cluster with 4,000 edges of `clients` (`bench --egress=false --seed 4301 --warmup 15 --epochs 12`), whose small disk gave a lower budget than 40 GB, had `sample_row_bytes_mean` 314 kB beside 5.4 MB of summaries, and no missing edge.

Each change's own gain, for a flood of 30,000 packets/s in tier 1, as the wider side of its interval in the median run of `steady`:

| Step | Over the attack's epochs | Over its minute |
| --- | --- | --- |
| The bound takes the customer's weight | not measured | 26% (37% on `clients`) |
| It takes the rise's weight, if every edge-epoch applied it | 7.7% | 26% |

One customer's day misses the goal of 0.3 s: 18 hours take 0.8 to 1.1 s. The scan decodes whole column pages of 8,192 rows, in 4 or 5 chunks for each minute, to get the customer's few rows. Its profile has 26% in zstd, 18% in Pebble, 17% in the table of keys and 13% in small chunks. [Blocks of binned columns](row-scans.md) have since replaced both formats of chunks.

## Wrong guesses

- "The rises need not be in the bounds, since a small customer's weight is negligible beside a flood." The budget gives a customer about one row in an epoch, so its weight in tier 1 is 80 s of its traffic: 40,000 to 80,000 packets for a median customer, beside a flood of 900,000. The estimate was good, and the upper bound was not. Sections now name their list of rises.
- That still leaves 40% of the runs on `steady` and 64% on `clients` above ±15%, presumably those whose first or last epoch has too little of the flood to be a rise. Two remedies are untried: keeping a rise for one more epoch, and drawing a risen customer's earlier epochs again at the end of the minute. Limiting the bound by the customer's total from history fails after two days, when history has only five minutes.
- The planner counts packets, and so gave weights above 1 to a fleet whose edges have four samples of many packets each. An edge with few samples now keeps them all, which also lets the model test compare rows exactly.
- The first rule answered every range that starts before a pull's reach from rows. The model test showed a range that named a past end, lacked its last minute, and was complete; and an edge that had joined in that minute and was refused as unknown. Both are pulled again.
