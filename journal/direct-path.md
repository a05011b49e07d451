# The direct path at half the cost

The goal was 0.55 of the CPU and the memory of 94e35a2e's three members, on `steady`. [Segments](segments.md), [decoding once](decode-once.md) and [idle connections](idle-connections.md) have entries of their own.
