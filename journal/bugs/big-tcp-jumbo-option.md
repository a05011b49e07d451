# Each segment of an IPv6 BIG TCP buffer was 8 bytes too long

I found this in the code while fixing inputs-17. Kernels that add a jumbo payload option to an IPv6 buffer above 64 KiB remove it again before they split the buffer (`ipv6_hopopt_jumbo_remove`). The program counted it as a repeated header, so byte totals of such traffic were about 0.5% too high, in complete answers.

The program now subtracts it from every segment. `TestJumboOptionOfBigTCPIsInNoSegment` shows it, with a buffer that the test builds. The cost is one comparison for each offloaded buffer.
