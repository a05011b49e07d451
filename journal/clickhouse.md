# The comparison with sFlow into ClickHouse

## Method

The fleet was `clients`, in one direction, with 4,000 edges. The peer was goflow2 2.2.7 into embedded ClickHouse 26.7, with Akvorado's table and without its services or Kafka. Each figure was measured once or twice on a busy AMD EPYC virtual machine, beside release 94e35a2e. 1:13.7 is the uniform rate that meets the default contract.

| | 94e35a2e | 1:1,000 | 1:13.7 |
| --- | --- | --- | --- |
| Uplink in an epoch | 5.2 MB | 220 MB | 16 GB |
| Central cores | 0.2 to 0.3 | 2.3 to 3.8 | 175 to 275, estimated |
| Disk | 45 GB for 30 days | 227 GB a day, or an estimated 38 in a tuned table | 15.7 TB a day, estimated |
| From an epoch's end to an answer, s | 0.6 to 0.9 | 0.5 to 0.6, for 99% of the samples | |
| A top 10 of unpushed fields over 10 s, s | 0.26 to 0.35 | 0.05 to 0.10 | |
| Over an hour, s | Refused | 1.1 to 2.1 | |
| Over a day, s | Refused | 24 to 49, and 0.2 for one customer in the tuned table | |

The last two rows led to [sample rows](sample-rows.md).

## Why it was not repeated

Debian 12 has ClickHouse 18.16, which is eight years older, and the search of conda-forge found only a client. A comparison with that version would flatter this project. So the two sides of the [manual's table](../docs/performance.md#beside-sflow-into-clickhouse) are from different runs.

The times of a day do not compare equal work. At 130 M packets/s and 1:1,000, a day has 11 billion rows. The fleet's query here reads a tier of 1 to 7 million, and so has wider bounds.
