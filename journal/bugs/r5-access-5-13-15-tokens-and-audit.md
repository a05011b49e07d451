# Tokens that outlast their purpose, and a backup without an audit entry

The tester of access found all three on real processes.

## access-5: a revoked admin token completed a change

A call's headers arrived before `token revoke`, and its body 40 s after it. It created a new admin token. The API authorized once, before it read the body, and the commit got only the actor's name.

The token's hash now travels with the actor, also to another coordinator. `commitVersionedChange`, through which every change of the catalog passes, refuses a change if that token is revoked or expired in the version that the change follows. The version check of the log makes that atomic with the revocation. A token that the catalog lacks passes, since a restored copy lacks the newest ones until its activation. Coordinators of an earlier release neither send nor check the hash.

Test: `TestTokenThatIsRevokedDuringItsCallChangesNothing`. Cost: one lookup for each change.

## access-13: a former customer's token read the next customer of that name

A token holds only the name, and `customers set` ignored tokens. A map that drops or adds a name with a usable token now needs confirmation, and the reason names the token even if there is another reason. Revoking the tokens was rejected, because a truncated map could then not be undone.

That left the leak open after a confirmation. Now a map that drops a customer stores a digest of its rows in its tokens. A map that adds the name again revokes them in the same change, unless the customer has the same rows. So a mistaken map can still be undone, and the original reproduction passes. Test: `TestTokenOutlastsAMistakenMapAndNotTheReuseOfItsName`. Cost: one more pass over each map that adds or drops a customer.

## access-15: a backup during an outage of shard 0 was never audited

`AuditBackup` tried once. The sender now retries up to 1,440 entries from memory, each with the backup's time in its description. A lost reply can give an entry twice. Test: `TestBackupDuringAnOutageOfTheFirstShardIsAuditedAfterwards`.

A restart of the sender during the outage still lost the entry. The sender now stores it in a blob of its own shard, whose leader forwards it, and uses its memory only while that shard commits nothing. That needed no new command. Test: `TestPendingAuditEntryOfABackupOutlastsARestart`.

## access-10

[Receipts](r5-K4-J9-access-10-join-receipts.md) fixed it later.
