# guards-1: one customer name made every query fail for good

**Found by** the review of the guards, with [`customer_name_joiner.py`](../process-tests.md).

**Symptom.** `customers set` accepted the name `Acme` + U+00A0 + U+200C beside `Acme`. Every later query and every `customers set` gave status 500, also after a restart.

**Cause.** `normalizeName` was not idempotent. It kept a joiner after the no-break space, which is not ASCII, and then turned that space into an ASCII one. `Decode` normalized the stored name again, got the ID of `Acme`, and refused the map as corrupt.

**Fix.** `normalizeName` repeats until nothing changes. `Decode` takes the stored names as they are, so a cluster that already stores such a map works after the upgrade.

- Collapsing white space first, as suggested, is not enough. NFC also turns characters into ASCII (U+212A into `K`, U+037E into `;`), with the same effect.
- A purely verbatim `Decode` would have been a new bug. The released one showed a stored `Bolt Corp` that had a joiner after its space as `Bolt Corp`, and the next upload kept its ID. Verbatim, that customer would have become a new one, and lost its history. So `Decode` still gives a stored name its normal form, unless another customer has that.

**Tests.** `TestJoinerAfterNoBreakSpaceNamesTheSameCustomer`, `TestNormalizeNameIsIdempotent` and `TestDecodeAcceptsNamesThatAnEarlierReleaseStored`.

**Cost.** One more pass over a name that normalization changes. No format changes.
