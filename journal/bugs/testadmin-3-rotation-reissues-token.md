# testadmin-3: `fleet rotate` issued the same token again

**Found by** the review of the operator's tools.

**Symptom.** After one refused `fleet add` or `import` that named an enrolled edge, and once that edge's credential file had been moved away, `fleet rotate` exited with 0 and revoked nothing.

**Cause.** A command stores its tokens in `.pending-tokens.json` before it sends their hashes. It stored the tokens of existing credential files too, and a refusal left them there. A guard discarded such a token only while the file was still in the directory. By the same path, `fleet add` after a removal revived the revoked token.

**Fix.** A token that has a credential file is never pending, and each batch leaves the pending file as soon as its credentials are written. A rotation always draws a new token: repeating it completes the work just as well, and a pending file of the earlier release can hold the live token. The guard is gone.

**Test.** `TestTokenOfAMovedCredentialIsNeverIssuedAgain`, and [`rotation_reissues_same_token.py`](../process-tests.md).

**A missed case (testfilters-5).** The review of this fix killed an import while it wrote the files, and did not repeat it. After `fleet remove`, `fleet add` then revived that edge's token. The pending file now also has the ID under which a token was enrolled, and the token is discarded once the roster lacks it. Discarding every token of a name that is not enrolled would be shorter, but loses the token of a request that is still in flight. `TestInterruptedEnrollmentRevivesNoTokenOfARemovedEdge` and [`interrupted_import_revives_token.py`](../process-tests.md) show it.
