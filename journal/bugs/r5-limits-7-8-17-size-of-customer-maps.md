# limits-7, limits-8, limits-17: the size of a customer map

**Found by** the tester of limits. limits-17 was known as J13.

**Symptom.** A map with over 512 MiB of names was accepted, no edge could download it, and no later map repaired that. A map of one row after a mistaken one of a million names cost each edge 46 MB. A plain file of 3,600,000 rows was refused for its 128 MiB.

**Cause.** Nothing compared a map with the edges' limit, every map holds the names of all earlier ones, and the client sent a file as it was.

**Fix.**

- A map that adds a name is refused if it could exceed the limit. So is any map whose part for edges does.
- From feature version 5, a map with over 64 KiB of dropped names is stored in two parts. Edges get the first, in which each such name is one byte. The digest is that of this part, so edges and relays of every release read it, and no capability flag is needed. Its first placeholder is a digest of the dropped names, since the store keys a map by its digest.
- The client compresses a file that is too large to send.

`listRows` found the rows from the lengths of the names in memory, which `Decode` may have normalized. It now scans the encoding.

**Tests.** `TestMapThatNoEdgeWouldDownloadIsRefused`, `TestEdgesGetNoDroppedNames`, `TestEdgeDownloadsNoDroppedNames`, `TestRowsFollowAStoredNameThatIsNotNormal`, `TestLargeCustomerMapIsSentCompressed`.

The script of limits-17 starts its edge in the new map's first epoch, in which a configuration also lists the map of the epoch before. A copy waits one epoch longer. It shows the bug on 069217c1, and passes now.

**Cost.** A dropped name still takes two bytes on each edge. A cluster that is already over the limit can set maps again, but only with names that it has had. If a restore loses a map from before the upgrade that has that many dropped names, its repetition gets another digest, and its epochs stay `configuration_mismatch`.
