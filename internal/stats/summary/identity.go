package summary

import (
	"fmt"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// ReplaceIdentity returns a copy of encoded, a result of Seal or Join, that is of edge and epoch. It serves load tests.
// The tables of a count sketch decode only in their own epoch.
func ReplaceIdentity(encoded []byte, edge traffic.EdgeID, epoch traffic.Epoch) ([]byte, error) {
	r := reader{data: encoded}
	identity := readIdentity(&r)
	if r.err != nil || r.version != formatVersion {
		return nil, fmt.Errorf("%w: only a summary of format version %d can get another identity", ErrInvalid, formatVersion)
	}
	identity.Edge, identity.Epoch = edge, epoch
	return append(identity.appendIdentity(make([]byte, 0, len(encoded)+16)), r.data...), nil
}
