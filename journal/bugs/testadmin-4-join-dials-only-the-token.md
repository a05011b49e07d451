# testadmin-4: a rebooted host could not join after all coordinators had moved

- **Found by:** the review of the operator's tools.
- **How it showed:** all three coordinators were replaced at new addresses. A host followed them, left at its shutdown and started again. An answer was complete with 0 packets of 1,000.
- **Cause:** a join dialed only the addresses of the token's file, although the data directory had the current ones. The check for a removal after a failed start, and a leave that a later start sends, likewise used only the credential's.
- **Fix:** all three also dial the addresses of the stored configuration. The procedure now lists the tokens among the files to update.
- **Test:** `TestJoinDialsTheLearnedAddresses`, and [`replace_all_machines.py`](../process-tests.md).
- **Cost:** one read of a small file for each attempt.
- **What remains:** a new host has only its token's addresses (K11).
