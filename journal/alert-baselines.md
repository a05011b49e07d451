# Baselines of alerts

## Problem

One rule sized for the largest customer missed 10,000 packets/s on a customer that normally gets 1. A table of thresholds serves 10,000 customers, but someone must keep it, and it cannot follow the time of day.

## Where a baseline comes from

| Option | Outcome |
| --- | --- |
| A moving average for each key, in the replicated state | Rejected on paper. 300,000 values would be rewritten in each epoch, a restore would lose them, and a dry run would have none. |
| Range queries of history, for the keys over the rule's minimum | Chosen. It has no state of its own, and the web page reads the same function. |

## Which statistic

The model (`internal/lab/workload/week.go`) was fixed before the first run. All rows have 10,000 customers, a minimum of 5,000 packets/s and seed 1. `docs/internals/baselines.md` has the result on new seeds.

The first 6 hours gave 208 false alerts a day on only 16 customers: keys that hovered at their threshold. Clearing at the threshold divided by the square root of the factor is in every row below.

| Monday and Tuesday, factor 5 unless stated | Attacks found | False alerts a day | Of those, in daily jobs |
| --- | --- | --- | --- |
| The last hour only | 99.0% | 272 | 174 |
| The earlier days only | 98.7% | 170 | 15 |
| The larger of both, one window of 20 minutes a day | 97.8% | 28.5 | 17.5 |
| The same with 30 minutes | 97.8% | 25.0 | 14.5 |
| The second highest slot of the last hour, not the median | 95.2% | 21.5 | 13.5 |
| The highest slot | 93.3% | 18.5 | 13.5 |
| The median, factor 6 | 94.6% | 14.5 | 8.0 |
| The median, factor 7 | 87.9% | 6.5 | 3.0 |

One window diluted a job of 10 minutes. The highest of three slots removed those alerts, for 21 queries instead of 7.

| The whole week, with three slots a day | Attacks found | False alerts a day | Of those, in daily jobs |
| --- | --- | --- | --- |
| Factor 5 (chosen) | 97.7% | 12.4 | 0.4 |
| Factor 6 | 93.6% | 9.3 | 0.3 |
| Factor 5, not capped by the day a week ago | 95.0% | 10.9 | 0.1 |
| Factor 6, not capped | 89.3% | 6.9 | 0.0 |

My first comparison gave the fixed thresholds no clearing margin. One for each customer then found 2% to 10% of the attacks at an equal number of false alerts; with the same margin it finds 34% to 58%. The latter is published.

## The goal of one false alert a day is missed

What remains is launches. One that reaches 5 to 10 times the usual rate within half an hour has the same rates as an attack, and no factor separates those from attacks of 10 times at 95%. They hit 4 to 8 customers a day, with about three firings each. Untried: a minute of delay before clearing, which should remove most repeats; and withholding an alert whose signature is `ordinary`, which would delay each alert and hide attacks that imitate clients.

## Never from the attack under way

A median resists half an hour of attack, and no more. So an alert stores its baseline, and its key keeps that for a day, also over a pause. A frozen value alone would keep an alert from the night firing through the day, so it rises with the earlier days. A dry run takes several calls, and passes the held baselines from one to the next.

## An outage of a small region

A test failed in one of its first two runs: a customer fired when its shard returned. History had yet to record the outage, the slot still had 98% of the fleet's traffic, and the customer's count in it was 0. A share of the whole says nothing about one key. Slots of the last hour that lack clearly more than the best are now dropped.

## Inside the epoch

Edges know only the rule's minimum, and the leader reported one exceedance for each key and epoch. A key that passed the minimum early therefore waited for the boundary: at a factor of 5, up to 14 s after an attack of 10 times began. The leader now raises that key's limit and tests it again, so the same attack fires after about 5 s, and by calculation within 10 s wherever in the epoch it begins. Listed thresholds gain the same.

## Two false alerts that lasted a day

- A rule that changed from packets to bits kept the held 20,000 of a resolved alert as its usual rate, and fired on calm traffic. A hold now ends when its rule is removed or counts something else. It outlasts a change of labels or thresholds, which operators make during an attack.
- A region that was down for 90 minutes on a cluster's first day returned to a baseline of 0: every slot of the last hour lacked it equally, so none was dropped. Without an earlier day, a slot before the outage is now a lower limit. Doing that on later days too would hold all keys to the rates of hours ago whenever one edge is down. A region that is down for most of the week still returns as a rise.

## A daily job, on real history

The week's model answers every range exactly. Real history has only hours after two days, except for the fleet's customers. On the virtual-time cluster, run for one hour of each day, a job of 10 minutes on its own port was usual for three days. From the fourth it fired daily: 28,000 packets/s against a usual 4,744, the mean of its hour.

Taking the last two days alone would make two attacks at one time of day usual. An older hour now counts as a slot with all its excess, but only up to the peak of the newer days. So a job must be in the older days' volume too.

## A new region

A range of a region that began within it is not cut at that time, so the first slot's rate was too low by up to 60 times, and a rule on that region fired on steady traffic. A window that follows one without an edge is now dropped. Under `by: region`, and on the overview, no answer tells when one group began, so a new region is a new key there.
