# fleet-17: a repeated import ignored changed directions

**Found by** the review of the control plane.

**Symptom.** After a row was corrected from `ingress` to `both`, `fleet import` reported success. The edge stayed exempt from egress, and answers stayed complete without it.

**Cause.** The client compared only the peak rate of an edge that was already enrolled.

**Fix.** It compares the directions too, and fails with the command that changes them.

**Test.** `TestEnrollReportsDirectionsThatAnEdgeKeeps`.

**Cost.** A file that contradicts a later `fleet update --directions` now gives an error.
