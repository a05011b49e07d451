# The roster after a restore

## Problem

`restore` and `recover force` lose later changes. Answers were complete without an edge that was enrolled after the backup. A revoked edge counted again, and a new edge could get a lost edge's ID. The lost edge needed a new ID, so its spool was invalid.

## Options

These were compared by reasoning. Only the last was built.

| Option | Result |
| --- | --- |
| Refuse summaries until the roster is confirmed | It needs no flag in answers and no backdated enrollment. But monitoring stops until an operator acts, and spools overflow if nobody does. |
| Let another shard's catalog confirm the first shard's | Wrong if that shard was cut off when the lost change was made, or the change was under 250 ms old. |
| Enroll any unknown edge that connects | Its token cannot be verified. |
| Keep ingesting, mark answers, and have an operator confirm | Chosen. Another shard needs no operator, because the first shard has every change. |

The replica writes the mark in the batch that starts the new generation, so no caller can skip it. The recovery reserves 100,000 IDs. Until the confirmation, `fleet add` with an existing credential file takes that ID back, from the backup's last epoch onward.

## Changes before every shard is reached

At first, a restored first shard took no change, not even a revocation, until it had reached every other shard, because it could otherwise give two changes one version. That still happened if the backup did not know a second shard.

| Option | Result |
| --- | --- |
| Hold revocations outside the catalog until the recovery ends | Not built. A shard that is lost for good would block enrollments for good, and the unknown shard would still diverge. |
| The other shard discards its lost changes | Not built. It would undo revocations, and stop counting summaries that it had acknowledged. |
| Both sides apply all changes, in any order | Not built. A name or a region that both have used does not converge. |
| Branch, merge, and then discard | Chosen. The recovery's version is its time, so it exceeds every lost one. The other shard sends the effect of its lost changes, and copies the branch together with the merge. |

A wrong guess: a merge can skip a contradicted enrollment at no cost. The other shard has that edge's summaries, and its epochs then failed with "not in the roster". An epoch now ignores them.

A merged contract, customer map or move applies from the merge, and not from its first date. The first shard therefore still copies instead, as long as nobody needs a change.

## Later changes

Tests of these choices found wrong answers, and each has its own entry. A merge now retains dates (`bugs/operator-2-merge-loses-dates.md`), and starts from the newest common version (`bugs/K4-second-restore.md`). Without an intact shard, summaries wait for the confirmation after all (`bugs/K45-restored-shard-acknowledges-early.md`).

## Since activation

The merge that this entry describes is deleted. Only the code that applies its stored changes remains. See [activation](activation.md).
