package coverage

// MarkLoadsGuessed gives an answer from c IsLoadUnknown, which EstimateUnknownLoads then leaves set. It is for a source
// that has not read the loads of all its gaps: an edge's load at another time can be any multiple of that in the gap.
func (c *Counted) MarkLoadsGuessed() {
	for measure := range c.Traffic {
		c.Traffic[measure].UnknownCount, c.Traffic[measure].unknownGaps = max(c.Traffic[measure].UnknownCount, 1), nil
	}
}
