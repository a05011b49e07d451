package query

import "time"

// MapChange is the start of a customer map within the epochs of an answer.
type MapChange struct {
	Start time.Time
	// LosingNames has at least the customers that own a packet only under the previous map, and GainingNames only under
	// this one. Both are empty unless IsKnown is set, which it is not for a map from before feature version 5.
	LosingNames, GainingNames []string
	IsKnown                   bool
}
