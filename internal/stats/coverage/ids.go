package coverage

import (
	"strconv"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"
)

// FormatIDs returns text such as "1-16,18-4000".
func FormatIDs(ids *roaring.Bitmap) string {
	var text []byte
	for first, end := range ids.Ranges() {
		if len(text) > 0 {
			text = append(text, ',')
		}
		if text = strconv.AppendUint(text, uint64(first), 10); end-1 > uint64(first) {
			text = strconv.AppendUint(append(text, '-'), end-1, 10)
		}
	}
	return string(text)
}

// ParseIDs inverts FormatIDs.
func ParseIDs(ranges string) *roaring.Bitmap {
	ids := roaring.New()
	for text := range strings.SplitSeq(ranges, ",") {
		firstText, lastText, _ := strings.Cut(text, "-")
		if first, err := strconv.ParseUint(firstText, 10, 32); err == nil {
			last, _ := strconv.ParseUint(lastText, 10, 32) // 0 for a single ID
			ids.AddRange(first, max(first, last)+1)
		}
	}
	return ids
}
