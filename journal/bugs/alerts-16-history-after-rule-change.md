# alerts-16 and K48: the leader acted on a state that it had not tracked

**Found by** the review of the alerts, and seen in failovers. After a change of its rule, a firing of 60 s was `unrecorded` and 10 s long. A new leader's first post had no signature and a new `startsAt`.

**Cause.** The leader tracked only the states that it wrote. A resolution by `alerts set` was replaced by the next firing unseen, and a new leader delivered before it had read the history.

**Fix.** It also tracks each state that it reads. A delivery first loads the evidence of alerts from such a state, for at most a second.

**Tests.** `TestHistoryHasTheEndOfAFiringThatAChangedRuleRepeats`, `TestNewLeadersFirstPostHasTheSignature`. **Cost.** One read before a new leader's first delivery.
