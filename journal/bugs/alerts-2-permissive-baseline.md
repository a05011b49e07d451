# alerts-2: the most permissive baseline decided the verdict

**Found by** the review of the alerts. A flash crowd after a restart of the service's edge got a rule that dropped the service. Realistic SYNs after an NTP flood got a rule that dropped every client's SYN.

**Cause.** `Find` returned `attack` from any one of three baselines. One that lacked the service's edge made all its traffic a rise, and one with a larger flood diluted the share of the earlier traffic.

**Fix.** Each drawn sample says which periods its edge lacks. A search compares only the edges that have its baseline, and the rule is then measured in every other baseline.

The first idea was to refuse any rule that matches 1% of any baseline. That refuses most real floods, which begin in the epoch before their alert. The second was to excuse a baseline whose matches are higher. That excuses the service on the restarted edge too, so the matches are compared only on the edges that have both baselines. An excused baseline still limits the size of the service, which catches the SYN flood that begins just after the NTP flood.

A service that started between two baselines cannot be told from a flood that grew slowly. It keeps its rule, which the summary calls unproved, and whose upper bound includes that baseline.

**Test.** `TestRuleSparesWhatAnyBaselineShows` loads each rule into nftables.

**Cost.** Four bytes for each drawn sample. A flood whose edges have no baseline at all is `inconclusive`.
