# One unenrolled member made its whole bundle missing

**Symptom.** After a restore had lost one enrollment or one change of region, every member of that edge's bundles was missing with `configuration_mismatch`: up to 512 edges for one.

**Cause.** A site's tables cannot be divided, so a view counted all members or none.

| Option | Verdict |
| --- | --- |
| The other edges send their summaries again | The store would have to replace counted summaries, which is what counting once forbids. |
| Count the stranger with its former site | The answer would have traffic of an edge that it does not name. |
| **Count the tables, and state the stranger's totals as an excess** | A header's excess already lowers every lower bound, marks its edge as degraded, and is kept by history. |

**Cost.** Estimates are too high by at most the stranger's traffic. One remaining member carries the mark, also in its own scope. Late tables never have a member, so they cannot add the site's tables twice.
