# A merge dropped a lost rotation

ID: testrecovery-4. Found by the review of the recovery's fixes. Release 2b44958 has it too.

## How it showed

A credential was rotated after the backup. With the second shard down, the restored first shard changed that edge's peak rate. After the merge, the revoked credential was accepted and counted.

## Cause

A record that had changed since the recovery took precedence as a whole, with the backup's token.

## Fix

The returning shard also sends the token hashes that its changes have replaced. If the first shard's record has one of them, it gets the returning shard's token. A rotation since the recovery so keeps its precedence.

## Test

`TestMergeRepeatsTheRotationOfAChangedEdge`, and [`merge_drops_rotation.py`](../process-tests.md).

## Cost

A merge reads the returning shard's stored changes once more. A shard of release 2b44958 sends no hashes, and the first shard then [takes those of its backup](lead-merge-from-earlier-release.md).

## What failed

A version for each record's token was rejected: older checkpoints lack it, and it would miss an edge that is enrolled again from an outdated credential file.
