# D51, K58: an earlier client dropped contract keys, and an earlier backup was not checked

**Found by** reading the upgrade's steps (D51), and by the review of restores (K58).

## D51

`contract set` of 0.4 decodes the contract, edits it and sends it back, without the keys that it does not know. Its request equals that of 0.5 for a contract without those keys, so the server can neither preserve them nor tell the two apart by the body.

The client now sends its own `User-Agent`. An edit with `base_digest` and Go's default agent is refused if it would drop all the newer keys. A new parameter was rejected, because every script that edits the contract would have needed it.

**Cost.** A client of 0.5 cannot remove the last of those keys. **Test.** `TestOnlyAClientThatKnowsTheNewerContractKeysCanDropThem`.

## K58

A backup of 0.3 has no digest of the authority, but it has its members' peer addresses. `restore` now refuses it unless the configuration has one of those, or the operator passes `--new-addresses`.

Two clusters at the same addresses still look alike. An activation refuses shards of different clusters, and `fleet confirm` fails once an edge presents a credential that the backup lacks.

**Test.** `TestRestoreOfABackupThatNamesNoClusterNeedsTheRetentionAndAKnownAddress`.
