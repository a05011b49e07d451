package allocator

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"
)

// ExportFigures returns the shard's encoded per-region figures. Every shard but the first
// sends them to the first shard's leader, about every PlanInterval. It returns nil while
// the planner is still learning the loads after an election.
func (p *Planner) ExportFigures(now time.Time) []byte {
	if !p.isWarm(now) {
		return nil
	}
	return encodeGob(p.refreshFigures(now))
}

// ImportFigures gives the first shard's planner the figures of another shard. They stay
// in use until that shard's next ones arrive. Empty figures are ignored.
func (p *Planner) ImportFigures(shard string, encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	imported := new(figures)
	if err := gob.NewDecoder(bytes.NewReader(encoded)).Decode(imported); err != nil {
		return fmt.Errorf("decode the figures of shard %s: %w", shard, err)
	}
	for _, r := range imported.Regions {
		for _, classes := range r.Watches {
			if slices.ContainsFunc(classes, func(c watchClass) bool { return c.ClassIndex < 0 || c.ClassIndex >= len(r.Classes) }) {
				return fmt.Errorf("figures of shard %s: a watch in region %s names a class beyond its %d", shard, r.Name, len(r.Classes))
			}
		}
	}
	if !reflect.DeepEqual(imported, p.importedFigures[shard]) {
		p.importedFigures[shard], p.isPlanStale = imported, true
	}
	return nil
}

// ExportPrice returns the encoded fleet price of the first shard's newest plan: the reply
// to ImportFigures. It returns nil while the planner is still learning the loads.
func (p *Planner) ExportPrice() []byte {
	if p.solution == nil || p.isProvisional {
		return nil
	}
	return encodeGob(p.solution.price)
}

// ImportPrice makes the planner of any other shard plan under a price, until the next
// one arrives. An empty price is ignored.
func (p *Planner) ImportPrice(encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	imported := new(price)
	if err := gob.NewDecoder(bytes.NewReader(encoded)).Decode(imported); err != nil {
		return fmt.Errorf("decode the fleet price: %w", err)
	}
	if !(imported.MaxMeanProbability > 0 && imported.Limit.Weight >= 1 && imported.WatchMaxWeight >= 1) {
		return fmt.Errorf("fleet price has mean probability %g and weight limit %g", imported.MaxMeanProbability, imported.Limit.Weight)
	}
	if !reflect.DeepEqual(imported, p.importedPrice) {
		p.importedPrice, p.isPlanStale = imported, true
	}
	p.isPriceNew = true
	return nil
}

// listShards returns own, then the imported figures in a fixed order.
func (p *Planner) listShards(own *figures) []*figures {
	shards := []*figures{own}
	for _, name := range slices.Sorted(maps.Keys(p.importedFigures)) {
		shards = append(shards, p.importedFigures[name])
	}
	return shards
}

func encodeGob(value any) []byte {
	var buffer bytes.Buffer
	if err := gob.NewEncoder(&buffer).Encode(value); err != nil {
		panic(fmt.Sprintf("allocator: encode %T: %v", value, err))
	}
	return buffer.Bytes()
}
