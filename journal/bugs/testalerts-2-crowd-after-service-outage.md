# testalerts-2: a crowd after a service's outage got a rule that dropped the service

**Found by** the review of the alert fixes. A QUIC service was silent for 12 s, and its crowd got `udp dport 443 drop`, although two baselines showed the service.

**Cause.** Any excess of matches in another baseline was taken for a part of the attack.

**Fix.** An older baseline withdraws a term that may be a whole service, and the verdict is `ordinary`. If only the newest baseline has it, the rule is called unproved.

Testing only for a term of a protocol and a port is not enough. Beside other traffic, the search can set the service apart by any field. A term therefore also counts if its ports had no traffic in the searched baseline.

**Test.** `TestRuleSparesWhatAnyBaselineShows`, and [`crowd_after_service_outage.py`](../process-tests.md).

**Cost.** The second pulse of a flood without a known vector, on a port without a service, is `ordinary` if the first lies in an older baseline.

**Second pass.** With `--reboot`, no baseline from before the outage exists, and the first pass judged that impossible to tell from a flood on a quiet victim. The difference is that the oldest baseline is missing, not empty. A term that may be a service is now `inconclusive` unless its edges have that baseline, or it has one length or random ports.

Two kinds of returning service looked like known vectors. A resolver's replies now count as a service if they are too short to be amplified. And a baseline that shows connections to a port, which the searched one lacks, is no longer excused: a rule for realistic SYNs after an outage had dropped every client's SYN. The same test has these cases.

For 130 s after an edge starts, a UDP flood of many lengths on one closed port therefore has terms but no rule.

**No fix is possible** for a service that is absent from all three baselines. Its samples are those of a flood on a closed port, and the case "a new service in the last baseline" pins its unproved rule. `TestKnownBugCrowdGetsARuleOrFloodGetsNone` shows it as an expected failure, beside a crowd from two prefixes.

**Other evidence** was then compared on paper for what remains of this bug, testrules-1, testsecond-3 and testalerts-1. The code is unchanged. The cases are those of `TestRuleSparesWhatAnyBaselineShows` and `TestKnownBugCrowdGetsARuleOrFloodGetsNone`.

| Crowd | Flood with the same samples | Verdict of both |
| --- | --- | --- |
| A UDP service that no baseline shows | Plain UDP to a closed port | `attack` |
| Clients behind two prefixes | Connections from two prefixes | `attack` |
| A small media service after an outage | One length or random ports after a trickle | `attack`, unproved |
| A resolver with long replies after an outage | A second pulse of DNS replies | `attack`, unproved |
| A small QUIC service after an outage | Many lengths on one port after a trickle | `ordinary` |
| One client's SYN in a quiet baseline | The first SYN of a realistic ramp | No rule |

- **An older baseline** spares a service after a longer outage, but takes the rule from a flood whose earlier pulse or trickle lies in it. Each row recurs at the new age.
- **The egress** shows whether the victim answers. As a veto, it takes the rule from a flood on an idle port that sends errors. As proof of a flood, it drops one-way media, and any service whose replies leave by another path.
- **The coordinators' history** has only the pushed dimensions, without the protocol and the address.
- **Recurring connections** would set spoofed sources apart, but not reflectors or a botnet with fixed ports. A large crowd has hardly any in a few thousand samples.

Each moves the error to another input, so none was built.

**Fixed** without telling the two apart: every rule that a service could meet now has the verdict `unproved`, and is printed commented out. See [unproved rules](../unproved-rules.md). `TestRuleThatCouldDropAServiceIsCommentedOut` replaces the expected failure.
