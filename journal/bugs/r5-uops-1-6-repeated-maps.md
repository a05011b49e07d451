# uops-1, uops-6: a repeated map got another digest than the lost one

**Found by** the tester of upgrades and the operator's procedures, on real processes.

**Symptom.** After a restore and `customers set --since`, the refilled epochs stayed `configuration_mismatch`.

| ID | Cause | Fix | Test |
| --- | --- | --- | --- |
| uops-1 | Feature version 5 splits off many dropped names, which changes the digest of a map that 0.5 had set. | A map with `--since` also states an empty reassignment from its unsplit digest. | `TestRepeatedMapAlsoCoversItsOtherEncoding` |
| uops-6 | A second repetition of the first of two lost maps was built on the second, whose names it so got. It also replaced both. | A file that equals a repeated map next to that date only corrects that map's date. Later maps stay. | The scenario `lost-maps-are-repeated-twice` |

**Rejected.** Building every dated map on its predecessor would drop the later maps of an operator who corrects only the first. It would also give their customers' IDs to others, while a shard that was not restored may have stored counts under them.

**What remains.** Under uops-1, those epochs are read as under a late map that has changed no customer. Pulls, the count sketch and unfiltered sample rows lack them. Lost maps that are first repeated out of order still get other digests.
