# Web page

The page has to be typed and linted, and the Go build must not need Node.js. A committed bundle can drift from its source and cannot be reviewed, so the page is ES modules with JSDoc types, served as they are. `tsc` takes the reply and parameter types from `openapi.yaml`, and a Go test compares that document with the Go types, so a renamed field fails a check on both sides.

`EventSource` cannot send a token or notice a paused server, so the page reads the stream with `fetch` and a heartbeat timeout.

## Time until the first content

Chromium with an empty cache, five loads for each figure, on a 32-core machine shared with other work.

On the 4,000-edge demo over loopback, the medians of four views were 153 to 193 ms, and the worst load 480 ms. With the machine overloaded (load average about 500) they were 411 to 584 ms, and the worst 858 ms; one load in another script took 1.9 s at a load average of 1,100.

Without a bundle, each level of imports costs a round trip. `modulepreload` hints remove that. With an emulated latency of 150 ms, alternating the two builds at a load average of about 700, the medians were:

| View | Without | With |
| --- | --- | --- |
| Top keys | 1,397 ms | 1,292 ms |
| A customer | 1,503 ms | 1,249 ms |
| Fleet | 1,334 ms | 1,134 ms |

The goal of 1 s was missed at that latency and load. What remains is 15 files over six HTTP/1.1 connections, and two dependent queries; HTTP/2 would be the next step.

## Other findings

- Timing the commands showed 2.7 ms and 2.5 MB of start-up in every process, edges included, from compiling one regular expression with `{0,62}` over Unicode classes. A separate length check replaced the repeat count.
- Status first took its coverage from `dst_port`. In the demo's first epoch that covered 2,918 edges while `customer` had 105, because the others had not loaded the customer map. It now asks `customer`, whose coverage is the smallest.
- Hiding partial points would blank the chart of a fleet in which some edge is always down. They have their own dashed line on a shaded background instead.
- The banner for unmet targets was amber at first, and looked like a partial answer. It is blue now.
