# Connections: slow lookups, dead links and proxies

**Problem.** Seven bugs were found by running the product behind nginx, with a silent name server, and on an IPv6-only host. They are three kinds, so every connection was read for each kind.

| Connection | Dead or idle link | Timeout too short | A proxy's reply taken for the server's |
| --- | --- | --- | --- |
| Client | Used HTTP/2 without `authority`. Now HTTP/1.1, where a timeout closes the connection. | 7 s, and 5 s for a member's status, covered lookup, handshakes and reply. Now each phase has its own. | A 301 made a change a GET. A charset was refused. A gateway's problem without `status` ended the failover. |
| Alertmanager | A dead HTTP/2 connection was reused for 927 s. Now each delivery dials. | 3 s covered everything, and up to 10 MB. Now 10 s a request. | One request of 1.4 MB got 413. Any 200 but HTML counted; now only one without a body. |
| Uplink | Probes and a watchdog; unchanged. | The dial's 3 s covered the lookup. | Pinned TLS. |
| Join, leave | One connection for each call. | 5 s covered the lookup, three round trips and a commit. Now each phase has 5 s. | Pinned TLS. |
| Peers | Pings; unchanged. | 2 s for the lookup and three round trips. Now 9 s, as for Raft. | Mutual TLS. |
| Raft | Pings; unchanged. | The dial's 3 s covered the lookup. | Mutual TLS. |
| Load generator | One connection for each scrape. | 2 s covered the lookup. | A page without metrics counted as a scrape. |

`backup` still has 9 s for its one lookup and its handshakes. That passes one silent name server, and its error names the lookup.

## Lookups

| Option | Outcome |
| --- | --- |
| Longer timeouts | Rejected on paper. A silent server costs 5 s for each search domain, so no value is enough, and each slows the recovery from a partition. |
| A timeout for the TCP handshake only | Rejected on paper. gRPC, the uplink's watchdog and the join each have a deadline around the dial, and every reconnection, also during an election, would take 5 s. |
| The lookup outlives its caller, and the last addresses serve after 250 ms | Chosen. Any caller that retries succeeds, whatever its timeout. "No such host" forgets the addresses. |

With the first of two name servers silent and all coordinators restarted, the edge was missing for over 90 s before, and has a complete epoch 19 s after the last restart now (one run). The command-line client does not retry, so it stops its timer during the lookup instead.

Resolving apart from `net.Dialer` loses its fallback between addresses, so `dialAny` starts the next one after 300 ms.

## Alertmanager

HTTP/2 pings would find a dead connection, but not a former address that still answers, and no pings exist in HTTP/1.1. A connection for each delivery covers both, for one or two more round trips. An Alertmanager that moved got the alert after 1.6 s (one run).

Batches of a fixed 64 alerts, as Prometheus long sent, have no bound in bytes, since evidence and labels vary. Batches are therefore 512 KiB, and halved on status 413. The newest transitions go first. A batch that is refused with 400, or one alert with 413, holds back no other. Through nginx, 942 of 942 alerts arrived, and the later rule's.

Refusing a 200 with a body also refuses a receiver that imitates Alertmanager and replies with text. That gives a visible error and repeats, while a proxy's catch-all route lost alerts silently.

## Listeners

Package `net` opens a dual-stack socket only if it can bind `127.0.0.1`. Listening on `[::]` does not help, which was the first guess: the resolver adds `0.0.0.0` to it, and `Listen` prefers that. So the network is `tcp6`, with `IPV6_V6ONLY` cleared. The sFlow and metrics listeners had the same bug.

nginx before 1.23.4 offers an upstream at most TLS 1.2. Documenting TLS 1.3 would leave a bare status 502, so the two HTTP listeners accept 1.2 with AEAD suites.
