# Fences for whatever narrows the roster

## Problem

The first shard committed a removal at once, and each shard copied it when it could. An owner that had accepted later summaries meanwhile rewrote its copy (`Delay`, `WidenedEdges`) and sent the later end back. Until then the other shards did not expect the edge, did not ask its shard, and gave complete answers without acknowledged summaries: 1 packet instead of 11 in the test. A change of region that was copied after the retention left both regions partial for good. The copies differed between shards, so each repair needed another. By the classification of the bug entries, 15 have this cause.

## Decision

From feature version 4, no change stops expecting an edge in an epoch for which a shard has its summary. A change sets a fence, the owner copies it and replies with the epochs of the edge's summaries, and a second change applies dates that retain them. Copies are verbatim, apart from `open_epoch`, which only tells history what to amend.

| Change | If the owner does not reply |
| --- | --- |
| Removal, leave, `--as-of` | Pending: the credential is revoked and the name is free, and every shard still expects the edge |
| Region, directions, later start, correction of a future date | Fails, and changes nothing |
| Customer map | Needs `--confirm` |

## Options

| Subject | Option | Result |
| --- | --- | --- |
| Where | Each command builds its own fence | Six call sites, and a join can end an edge too. Not built. |
| | `commitChange` converts every removal, and refuses any other narrowing change without its fence | Chosen. A new command cannot forget the fence. |
| Fence of an update | Holds the update, so that any leader can finish it, as for a region | It would hold rotations and peak rates too, and be validated twice. Not built. |
| | Holds no outcome. The caller finishes it, and the leader lifts one that is 4 s old | Chosen. A call with many edges stays atomic, and its errors reach the operator. |
| The first shard's edges | Fenced like the others | Two changes for each leave in a cluster of one shard, for nothing: its store checks the summaries as it orders the change. |
| | No fence | Chosen. |
| End of a pending removal | The owner's highest epoch, as `Delay` had it | A dead edge would be missing for as long as its shard was away. |
| | After the edge's own last summary | Chosen. The call also takes the owner's last reported epoch as a lower bound, for a first shard whose clocks are behind and which has no summary of its own. |
| A pending removal's name | Taken until the end is known | A replacement could not be enrolled during the outage that needs it. |
| | Free | Chosen. Feature version 3 already lets two edges of one name overlap. |
| Customer map | Fenced | A loss of the first shard between the two changes would stop all ingest. |
| | One reply from each shard with regions | Chosen. A cut right after that reply still leaves marked gaps. |

A leave costs two changes in place of one. The leader finishes all pending removals in one change, at most four times a second, and the first changes of one shard's leaves were already batched.

An owner lists its summaries for a day. A removal that has been pending for longer ends no earlier than that day's start, which can only make answers partial.

## The upgrade

A shard of feature version 2 could end its own edge late, and then start the next edge of that name late too, even on another shard. The first idea was to republish only reused names, which needs the catalog to know which records predate version 3. It does not. The first shard therefore reads every shard's dates once, 4,096 edges in a call, and commits the union wherever two differ. That replaces the comparison that each further shard started by itself. It raises the version only in a change for whose predecessor no shard lists a delayed end.

An edge that had ended before the late start that a shard gave it is empty on that shard, and a version 3 change cannot lower the start of an empty record without diverging from release 94e35a2e. The comparison collects those dates, and the change that raises the version carries them. A second comparison after that change would have needed a stored mark of its completion.

## What went wrong

- `fleet list` omits an edge from its revocation on, and five tests took that to mean that no answer expects it. They now also wait for `region list`, which counts a pending removal.
- An update first asked the owner only after setting its fence. With a dead owner, a correction of dates would have set and lifted a fence four times a second. The first round now has no fence.
