# testclients-6: a cooked capture of QinQ traffic had wrong keys

A lead of the review of the inputs, shown by the review of the clients with `tcpdump -i any`. Received frames with two VLAN tags counted as `none`, or, with an inner priority of 3, under an IPv6 prefix that was never sent.

The kernel states the innermost EtherType in the cooked header, but leaves the inner tag in the payload. The parser read that tag as the start of an IP header.

It now skips tags that end with the stated EtherType and an IP header of that version. An IPv4 packet of 2,048 bytes can start with the same bytes, so a payload with a valid checksum of its own wins. I first tested IPv6 by its length, and the fuzz test showed that a shorter capture then changed the keys. An IPv6 buffer of 24 to 28 KiB is therefore misread for one flow label in 65,536.

The cases of `TestParse` named "SLL with" and "SLL2 with" show it. Only cooked captures have the added comparisons.
