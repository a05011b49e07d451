package api

import (
	"cmp"
	"fmt"

	"github.com/rivermark/sketchmon/internal/catalog"
)

// Validate checks the fields that an operator chooses.
func (e NewEdge) Validate() error {
	if err := cmp.Or(catalog.CheckName("edge", e.Name), catalog.CheckName("region", e.Region), e.Labels.Validate()); err != nil {
		return err
	}
	const maxPeakPacketRate = 1e12
	if isValid := e.PeakPacketRate == 0 || e.PeakPacketRate >= 1 && e.PeakPacketRate <= maxPeakPacketRate; !isValid {
		return fmt.Errorf("peak_packet_rate %g of edge %q is outside [1, %g]", e.PeakPacketRate, e.Name, maxPeakPacketRate)
	}
	if e.Shard != nil && *e.Shard < 0 {
		return fmt.Errorf("shard %d of edge %q is negative", *e.Shard, e.Name)
	}
	return nil
}

// Validate checks the fields that an operator chooses, by the rules of NewEdge.
func (u EdgeUpdate) Validate() error {
	return NewEdge{Name: u.Name, Region: cmp.Or(u.Region, u.Name), PeakPacketRate: u.PeakPacketRate}.Validate()
}
