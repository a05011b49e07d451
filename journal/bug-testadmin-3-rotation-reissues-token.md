# testadmin-3: `fleet rotate` issued the same token again

**Found by** the tester of the operator's tools.

**Symptom.** After one refused `fleet add` or `import` that named an enrolled edge, and once that edge's credential file had been moved away, `fleet rotate` exited with 0 and revoked nothing.

**Cause.** A command stores its tokens in `.pending-tokens.json` before it sends their hashes. It stored the tokens of existing credential files too, and a refusal left them there. A guard discarded such a token only while the file was still in the directory. By the same path, `fleet add` after a removal revived the revoked token.

**Fix.** A token that has a credential file is never pending, and each batch leaves the pending file as soon as its credentials are written. A rotation always draws a new token: repeating it completes the work just as well, and a pending file of the earlier release can hold the live token. The guard is gone.

**Test.** `TestTokenOfAMovedCredentialIsNeverIssuedAgain`, and `rotation_reissues_same_token.py`.
