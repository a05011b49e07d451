package alert

import "github.com/rivermark/sketchmon/internal/traffic"

// Internals is the stored fields that State omits.
type Internals struct {
	Revisions map[traffic.Epoch]uint64
	UnsentIDs map[string]bool
}

// DecodeInternals panics if records are malformed.
func DecodeInternals(records Records) Internals {
	state, err := decodeState(records, new(configCache))
	if err != nil {
		panic(err)
	}
	return Internals{Revisions: state.Revisions, UnsentIDs: state.UnsentIDs}
}
