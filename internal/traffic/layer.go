package traffic

import "fmt"

// Layer names a set of regions whose edges see disjoint packets, so that their counts add up.
type Layer string

// DefaultLayer is the layer of every region that names no other. Users write it as defaultLayerName.
const DefaultLayer Layer = ""

const defaultLayerName = "default"

// ParseLayer returns the layer that text names. The empty text names DefaultLayer.
func ParseLayer(text string) (Layer, error) {
	if text == "" || text == defaultLayerName {
		return DefaultLayer, nil
	}
	if !labelNamePattern.MatchString(text) {
		return DefaultLayer, fmt.Errorf("layer %q must start with a lower-case letter, and have at most 63 of those, digits, _ and -", text)
	}
	return Layer(text), nil
}

func (l Layer) String() string {
	if l == DefaultLayer {
		return defaultLayerName
	}
	return string(l)
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (l *Layer) UnmarshalText(text []byte) (err error) {
	*l, err = ParseLayer(string(text))
	return err
}

// MarshalText implements encoding.TextMarshaler.
func (l Layer) MarshalText() ([]byte, error) { return []byte(l.String()), nil }
