# J44: an edge with two directions passed `edge_sample_rate`

A fault campaign on a starved machine saw busy edges at weights of 5.2 to 6.5, and 4% over their budget. Two directions need 6.03 each. At 3 M packets/s each, 5.2 in one and 6.5 in the other give exactly that 4%.

A new leader takes an edge to count ingress alone until a summary or a hint shows egress. It normally reads the last epoch's summaries from its store. If that lacks the edge's, it asks only for the load of ingress, and then gives ingress the whole budget. Egress keeps its previous plan with half of it, so the edge can take 1.5 times the budget until its next summary arrives. An earlier attempt had guessed this, but its new leader had the summaries.

Both directions' plans state the same `EdgeSampleRate` once a leader knows both. An edge now keeps each direction to the lower of the two, at its highest measured load. This needs no message, and works under any coordinator.

`TestDirectionsKeepTheEdgeBudgetUnderALeaderThatKnowsOne` takes 1.44 times the budget without the fix. The campaign's run was not repeated, so it is an inference from its weights that this was its cause.
