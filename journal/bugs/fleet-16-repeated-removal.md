# fleet-16: a repeated removal selected a refused host

**Found by** the review of the control plane.

**Symptom.** The reply to `fleet remove fra-1` was lost. The command's retry removed the refused replacement of that name, which still ran, and answers were complete and short.

**Cause.** Once a name's edge was removed, the name selected every refused host that had asked for it.

**Fix.** It selects only a host whose start follows that edge's end, and whose record follows that edge's last change. A correction also needs a time after that end. The first condition alone fails after `--as-of`, which moves the end before the replacement's start. The base version alone does not cover a rerun by hand.

An earlier edge of a reused name could not be selected at all, so its gap stayed. A correction now accepts `NAME#ID`, and the conflict that the name alone gives suggests it.

**Tests.** `TestRepeatedRemovalDoesNotSelectARefusedHost` and `TestOperatorCorrectsTheEarlierEdgeOfAName`.

**Cost.** A host that was refused for a taken name needs its full name.
