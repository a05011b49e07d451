# testops-3: a joined host could not restart its edge on a read-only disk

**Found by** the review of the operator's tools.

**Symptoms.** Each start exited with "remove start.yaml: read-only file system", although the credential was readable. After `fleet remove` of that missing host, answers were complete without it.

**Cause.** The edge deletes two files once it has an identity, and unlink(2) gives EROFS even for an absent file. The error came after the point up to which a failed start is announced.

**Fix.** An absent file is not deleted, and a failure to delete `start.yaml` no longer ends the start. It can only date a later join of the same boot early.

**Tests.** `TestJoinedEdgeStartsIfItCannotDeleteAFile`, [`joined_edge_fails_on_read_only_disk.py`](../process-tests.md) and [`removed_host_on_read_only_disk.py`](../process-tests.md).

**Cost.** None.
