package replay

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/bundle"
)

// preparedBundle is what a relay sends for some edges of its site in one epoch of the cycle.
type preparedBundle struct {
	bundle.Bundle
	cycleIndex int
	// edgeIndexes parallels Records.
	edgeIndexes  []int
	sealDuration time.Duration
}

// writeBundles writes the part of a file that follows the edges: the unreachable edges' count, which no bundle has, and the
// bundles' count. Each bundle then has its index in the cycle, its seal's nanoseconds, its member count, its tables, and each
// member's edge index and record. Numbers are uvarints, and bytes follow their length. writer retains its first error.
func writeBundles(writer *bufio.Writer, unreachableEdgeCount int, bundles []*preparedBundle) {
	_, _ = writer.Write(appendNumbers(nil, unreachableEdgeCount, len(bundles)))
	for _, b := range bundles {
		data := append(appendNumbers(nil, b.cycleIndex, int(b.sealDuration), len(b.Records), len(b.Tables)), b.Tables...)
		for member, record := range b.Records {
			data = append(appendNumbers(data, b.edgeIndexes[member], len(record)), record...)
		}
		_, _ = writer.Write(data)
	}
}

func appendNumbers(data []byte, numbers ...int) []byte {
	for _, number := range numbers {
		data = binary.AppendUvarint(data, uint64(number))
	}
	return data
}

// readBundles reverses writeBundles, and returns the bundles whose first member is in edgeIndexes, which ascend.
func (o Options) readBundles(reader *bufio.Reader, edgeIndexes []int) (selected []*preparedBundle, err error) {
	if _, err := reader.Peek(1); errors.Is(err, io.EOF) {
		return nil, errors.New("it has no bundles; delete it, and prepare it with --relays")
	}
	readNumber := func(limit int) int {
		number, readErr := binary.ReadUvarint(reader)
		if readErr == nil && number > uint64(limit) {
			readErr = fmt.Errorf("a number is %d, expected at most %d", number, limit)
		}
		if err == nil {
			err = readErr
		}
		return int(min(number, uint64(limit)))
	}
	readBytes := func() []byte {
		data := make([]byte, readNumber(maxMessageBytes))
		if err == nil {
			_, err = io.ReadFull(reader, data)
		}
		return data
	}
	const maxCount = 1 << 30
	if count := readNumber(maxCount); count != o.UnreachableEdgeCount && err == nil {
		return nil, fmt.Errorf("its bundles were prepared with --unreachable-edges %d, expected %d", count, o.UnreachableEdgeCount)
	}
	for remaining := readNumber(maxCount); remaining > 0 && err == nil; remaining-- {
		b := &preparedBundle{cycleIndex: readNumber(o.Cycle.EpochCount - 1), sealDuration: time.Duration(readNumber(int(time.Hour)))}
		memberCount := readNumber(bundle.MaxMemberCount)
		b.Tables = readBytes()
		for range memberCount {
			b.edgeIndexes, b.Records = append(b.edgeIndexes, readNumber(maxCount)), append(b.Records, readBytes())
		}
		if memberCount > 0 && isSelected(edgeIndexes, b.edgeIndexes[0]) {
			selected = append(selected, b)
		}
	}
	return selected, err
}

func isSelected(edgeIndexes []int, index int) bool {
	_, exists := slices.BinarySearch(edgeIndexes, index)
	return exists
}
