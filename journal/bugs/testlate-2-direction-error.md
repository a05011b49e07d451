# testlate-2: "no edge of the scope counts egress" while such an edge was only down

**Found by** the review of the late alerts, with one edge that counts egress and one that does not.

**Cause.** One edge without the direction was enough for that text, once no edge was covered. Only a summary shows whether an edge counts a direction.

**Fix.** The text needs every edge. Otherwise the error says that each edge either lacks the direction or is missing, and names a missing one with its reason. The rule cannot fire in either case.

Having no error then was rejected on paper: in a large fleet some edge is nearly always missing, so a rule that can never fire would look healthy.

**Tests.** `TestDirectionErrorNamesAnEdgeThatMayCountIt` and [`mixed_direction_error.py`](../process-tests.md).

**Cost.** None.
