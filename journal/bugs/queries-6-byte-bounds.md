# queries-6: byte bounds miss where the mean length is rounded

- **Found by:** the review of the queries.
- **How it showed:** at edge scope, the byte bounds of keys with small packets missed up to 78% of the time.
- **Cause:** a mean length is rounded at random to a few bits, and its lowest code states no variance. Elsewhere the extra weight, a quantum of the longest packets, covers what that code hides. The edge scope lowered the weight to a step at the rounded length.
- **Fix:** the edge scope adds the key's packets times the smallest step of its length code. A pull from one edge reads the same view.

  The new test found the bug to be worse than reported: on an edge that samples every packet, with a quantum of 3, as few as 5 of 400 intervals held, in a table of one field. It also found a second case, at every scope. An edge with a key list that neither samples nor rounds its listed keys' packets still rounds their lengths, and those keys had a weight of 0: 12 of 400 intervals held. Their byte weight is now at least the range of lengths.

  It does not explain [K26](K26-lowest-group.md).
- **Test:** `TestEachClassOfKeyIsValid`: 7 pairs of weight and quantum, 8 key sizes, 8 packet lengths, 2 scopes and 2 measures, with 400 keys in each class. `TestEachClassOfPulledKeyIsValid` does the same for a pull from one edge, in which as few as 13 of 400 held. Its first version tried four sizes of reply, none of which had a quantum just below the keys, and so passed without the fix.
- **Cost:** wider upper bounds in bytes for those keys. The added weight is at most about three quarters of a step at the longest length, and falls as the key grows.
- **Tried and rejected:** a step at the longest length as the weight. It is valid, but does not narrow as the key grows.
