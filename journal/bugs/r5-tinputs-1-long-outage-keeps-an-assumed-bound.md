# tinputs-1: a long outage of one domain kept the bound of its earlier load

Found by the tester of the changes to the inputs, with real processes.

## How it showed

A flood cut off one of two IPFIX domains for 100 s. Its first 60 s got `late_evidence`. The other epochs stayed at `counted_loss`, with an upper bound of 446,277 for 8,000,000 packets. An sFlow agent did the same if two polling intervals exceeded `silence_timeout`.

## Cause

A silent stream has its earlier load until it misses two heartbeats, or for an hour if a domain's interval is unknown, as in NetFlow 5. A gap, a restart and a death amended only `silence_timeout` of that.

## Fix

Each amends up to `findMaxUnprovedSilence`. For a domain that is at least an hour, since its interval can be learned between the gap and the amendment. A domain that is dead again after a restart of the edge also amends the epochs since that. My first version did so for a replaced domain too, and marked its successor's epochs (`TestReplacedDomainAmendsNoEpochsOfItsSuccessor`).

## Tests and cost

`TestLongOutageOfADomainAmendsEveryEpochWithAnAssumedLoad`, `TestDomainThatIsDeadAcrossARestartAmendsTheEpochsSinceThat` and `TestOutageBeyondTheSilenceTimeoutAmendsEveryEpochWithAnAssumedLoad`. The further epochs were already partial.

A [later fix](r5-inputs-17-silent-exporter-drops-the-others.md) has removed the assumed load, and with it this reach and these tests.
