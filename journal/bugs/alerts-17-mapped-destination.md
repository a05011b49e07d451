# alerts-17: an IPv6 destination in ::ffff:0:0/96 counts 0

- **Found by:** the review of the alerts.
- **How it showed:** `top` listed `::ffff:198.18.9.9` with 300,000 packets, `count` of that key gave 0, and its alert cleared and fired in each epoch.
- **Cause:** a key was unmapped to IPv4 when it was parsed, and a packet's address was not.
- **Fix:** only `src_prefix` unmaps. No key of that field is long enough to be in the mapped range.
- **Test:** `TestMappedDestinationIsParsedAsItIsFormatted`.
- **Cost:** a `dst_addr` key or filter in the mapped form no longer selects IPv4.
- **Tried and rejected:** unmapping the packet's address. A signature would then print an IPv4 rule for an IPv6 flood.
