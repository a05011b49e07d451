# queries-5: a range count of three fields is 0

- **Found by:** the review of the queries.
- **How it showed:** `count` of a key of `customer+src_prefix+src_asn` gave 0 and `Complete`, for a true 300,000.
- **Cause:** a key of over 87 bits is a digest. `listValues` decoded it without a dictionary and ignored the failure, so history read only the key `none+none`.
- **Fix:** a request with a digest key reads whole tables. The other calls that decode without a dictionary are reached only by keys that are no digests.
- **Test:** `TestRangeCountsADerivedKeyThatIsADigest`.
- **Cost:** such a count reads the tables of a ranking instead of seeking.
