package history

import (
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A read of one region needs a sixty-fourth of a block, and a read of the fleet no name of an edge. So this file reads the wire format
// of historypb.IdleBlock, IdleRegion and Gap, without the allocations of their messages.

// The field numbers in history.proto.
const (
	regionNameField, regionMissingField = 1, 2

	gapIDField, gapEpochCountField = 1, 4
	// Each of the two loads has its sum, and then its number of epochs.
	gapLoadPacketsField, gapLoadBytesField = 7, 9
)

// wireField has the bytes of a field that has a length, or else its number.
type wireField struct {
	number protowire.Number
	bytes  []byte
	value  uint64
}

// cutField returns the first field of message, and the others.
func cutField(message []byte) (field wireField, rest []byte, _ error) {
	number, wireType, length := protowire.ConsumeTag(message)
	if length >= 0 {
		switch field.number, message = number, message[length:]; wireType { //nolint:exhaustive // The default skips every other type.
		case protowire.BytesType:
			field.bytes, length = protowire.ConsumeBytes(message)
		case protowire.VarintType:
			field.value, length = protowire.ConsumeVarint(message)
		case protowire.Fixed64Type:
			field.value, length = protowire.ConsumeFixed64(message)
		default:
			length = protowire.ConsumeFieldValue(number, wireType, message)
		}
	}
	if length < 0 {
		return field, nil, protowire.ParseError(length)
	}
	return field, message[length:], nil
}

// scanEncodedRegions is scanIdleRegions for the encoded regions, which are valid during the call.
func scanEncodedRegions(db pebble.Reader, p period, direction traffic.Direction, name string, visit func(region []byte) error) (err error) {
	iterator, err := db.NewIter(&pebble.IterOptions{LowerBound: append(p.buildIdleKey(direction, entriesPart), name...), UpperBound: p.buildIdleKey(direction, partCount)})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for isValid := iterator.First(); isValid; isValid = name == "" && iterator.Next() {
		block, err := iterator.ValueAndErr()
		for err == nil && len(block) > 0 {
			var region, first wireField
			if region, block, err = cutField(block); err == nil && name != "" && len(region.bytes) > 0 {
				// proto.Marshal writes the fields in the order of their numbers.
				first, _, err = cutField(region.bytes)
			}
			if err == nil && (name == "" || first.number == regionNameField && string(first.bytes) == name) {
				err = visit(region.bytes)
			}
		}
		if err != nil {
			return fmt.Errorf("read the idle regions of history from epoch %d: %w", p.first, err)
		}
	}
	return nil
}

// appendIdleGaps appends the gaps of all idle regions of r, without their names.
func (r storedRecord) appendIdleGaps(gaps []coverage.SilentGap, db pebble.Reader, direction traffic.Direction) ([]coverage.SilentGap, error) {
	err := scanEncodedRegions(db, r.period, direction, "", func(region []byte) (err error) {
		for err == nil && len(region) > 0 {
			var field wireField
			if field, region, err = cutField(region); err == nil && field.number == regionMissingField {
				gaps = append(gaps, coverage.SilentGap{})
				err = decodeIdleGap(&gaps[len(gaps)-1], field.bytes, r.repeatCount)
			}
		}
		return err
	})
	return gaps, err
}

func decodeIdleGap(gap *coverage.SilentGap, encoded []byte, repeatCount int) (err error) {
	for err == nil && len(encoded) > 0 {
		var field wireField
		switch field, encoded, err = cutField(encoded); field.number { //nolint:exhaustive // An idle gap needs no other field.
		case gapIDField:
			gap.ID = traffic.EdgeID(field.value)
		case gapEpochCountField:
			gap.EpochCount = int(field.value) * repeatCount
		case gapLoadPacketsField, gapLoadBytesField:
			gap.Load[(field.number-gapLoadPacketsField)/2].Sum = math.Float64frombits(field.value) * float64(repeatCount)
		case gapLoadPacketsField + 1, gapLoadBytesField + 1:
			gap.Load[(field.number-gapLoadPacketsField)/2].EpochCount = int(field.value) * repeatCount
		}
	}
	return err
}
