# ignored-flag: parameters that changed nothing, and two misleading messages

`top -d dst_addr --prefix-length 24` listed addresses. The check compared the length with its default, 24, and not with its absence. The flags of the query commands and the parameters of every route were then read for the same kind.

| Input | Was | Is |
| --- | --- | --- |
| A prefix length of 24 or 48 without `src_prefix` | Ignored | Refused. Prefixes of `dst_addr` would need a new kind of key on the edges. |
| `changes` with keys, and `order`, a prefix length, or a `limit` below their number | Ignored | Refused. A higher limit holds anyway, and the command of 94e35a2e always sends one. |
| An empty `region`, `edge`, `direction`, `measure`, `start`, `end` or `step` | The default | Unchanged in the API. Refusing it was tried, and broke a test that builds its URL as a form does. The answer states its scope and time, and the command refuses an empty flag. |
| `--expand edges` | Only in JSON | Also in a table, and refused in CSV |
| `analyze --key` with `--limit` | Ignored | Refused |
| `edge --speed`, `--single-epoch` or `--local-prefixes` without a capture file | Ignored | Refused |
| `--pull=false` | Refused | Asks no edge |

An answer that was partial only for expired time ended with "some edges are missing or lost packets", under a line that counted 100% of the traffic. Both now fit the cause. `--start 2026-12-01` was refused; a date is now the start of that day in `billing_time_zone`, so that it cuts where bills do. A time of day without an offset stays refused, since daylight saving time makes some ambiguous.

Tests: `TestParametersThatCannotApplyAreRefused`, `TestFlagsApplyOrAreRefused`, `TestExpiredTimeIsNotBlamedOnEdges`, `TestDateIsTheStartOfItsDayInTheBillingTimeZone`.
