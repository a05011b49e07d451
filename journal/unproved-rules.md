# Rules that could drop a service

**Problem.** A flash crowd got an active filter rule if no baseline showed its service, if it came from few prefixes, or if a small service returned from an outage. Four rounds of tuning [moved the error](bugs/testalerts-2-crowd-after-service-outage.md) between crowds and floods, because both give the same samples.

**Decision.** The search is unchanged. Its last step gives the verdict `unproved` to a rule unless every term is a vector that no service has in bulk. That rule is printed commented out, until the operator declares with `--unproved` that the destination has no such service.

| Option, on paper | Outcome |
| --- | --- |
| Comment out the terms with `mayBeService` | Rejected. That flag is false for few sources, for DNS replies over 300 bytes and for low ports, which are three of the known cases. A list of the safe vectors fails safe for cases that nobody has found. |
| The verdict `attack`, and a Boolean beside it | Rejected. A program that builds its own rule from the terms of an `attack`, or an older command-line client, would ignore the Boolean and drop the service. |
| A new verdict | Chosen. "Only `attack` has an active rule" stays true, and the history, the page and the API show it without new fields. The notification's `signature` has the sentence. |
| Comment out only the doubtful terms of a mixed rule | Rejected. The printed shares would describe a rule that is not the active one. |

A second pulse of a reflection was called unproved in its summary. No service has those packets, so it stays an `attack`, and the summary still names the baseline. SYNs that a baseline disputes are `unproved`, since they may be clients that retry a service which is down.

**Cost.** Plain UDP floods, ACK floods and floods from few sources need the flag. Firings that an earlier release has stored keep their verdict.

`TestRuleThatCouldDropAServiceIsCommentedOut` loads both forms of 12 cases into nftables. The tests of the search accept unproved rules, so one that expects no rule still refuses them.
