//go:build !linux

package join

import "time"

// ReadHostSlew returns 0, since this system's corrections of its clock are not known.
func ReadHostSlew() time.Duration { return 0 }
