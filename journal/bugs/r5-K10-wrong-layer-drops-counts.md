# K10: the counts of an edge in the wrong layer were dropped

**Found by** reading, in an earlier round.

**How it showed.** A NetFlow edge of flows in a layer of packets was missing with `wrong_layer`, and deleted each summary. Enrolling it correctly brought none back.

**Cause.** The refusal was that of any invalid summary, and a summary names its edge by ID.

**Fix.** The refusal's detail now starts with `wrong_layer: `, which older edges only log. The edge retains such a summary like an acknowledged one. Another enrollment of the same cluster in that directory sends it under its own ID, and it counts once `fleet update --since` covers its epoch.

It cannot count twice, since the first shard has stored that epoch as missing. For that reason no other invalid summary is adopted: one with the previous ID may have been stored.

**Test.** `TestCorrectedEnrollmentDeliversTheCountsThatTheWrongLayerRefused`.

**Cost.** The disk that a correctly enrolled edge uses anyway. The new enrollment needs a new name, because two edges cannot have had one name in the same epoch. The epochs' sample rows are not recovered.
