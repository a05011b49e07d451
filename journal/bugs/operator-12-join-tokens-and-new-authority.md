# operator-12: replacing the authority invalidated every join token

**Found by** the review of the operator's tools.

**Symptom.** After the manual's procedure, new autoscaled hosts failed the TLS handshake for good. Answers were complete without them, and `status` showed nothing.

**Cause.** `join-token.yaml` and the credential that a joined host stores both hold the authority, and the procedure named neither.

**Fix.** The procedure names both, and the browsers' certificate. No change of the code can help: the old authority is replaced because it has leaked, so it cannot vouch for the new one, and a host must not send its token to a server that it cannot verify.

**Test.** [`join_token_after_new_authority.py`](../process-tests.md) edits the files that the manual names, and expects the host to be counted. `TestProceduresNameEachFileToEdit` checks the text of the procedure.

**Cost.** None.
