# A dead edge behind a relay kept an unrelated alert firing

**Found** on real processes, before any release: five edges behind a relay, a flood on one, and then the busiest other edge killed.

**Symptom.** After the flood, rules on `100.0.0.0/8` above 5,000 packets/s and on one port above 500 packets/s kept firing for as long as that edge was down. It never had either key. Without the relay, both cleared after two epochs. While an alert fires, a further attack on its key notifies nobody.

**Cause.** A missing edge is assumed to keep its last rate, including what it has not counted. For a cut table that is the largest omitted count for one key, and the sum of all small keys for a range.

**Fix.** If those bounds add up to a sixteenth of the clearing threshold, the evaluation pulls the base epoch. The edge has omitted at most what the other edges lack of the pushed count, which is the inference that pulled rules already make. An edge that still replies is counted by its own pull. If the pull fails, the wide bound stays.

**Rejected.** The site's table also bounds a member's key, and needs no pull. But it contains the flood whenever the flooded edge is in the same bundle.
