package traffic

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

const (
	// MaxLabelCount limits the labels of one region, edge or interface.
	MaxLabelCount = 32
	// MaxLabelValueBytes limits the value of a label.
	MaxLabelValueBytes = 128
)

var labelNamePattern = regexp.MustCompile(`^[a-z][a-z0-9_-]{0,62}$`)

// Labels maps label names to values. In a request, an empty value removes the label. Stored Labels are never modified.
type Labels map[string]string

// CheckLabelName returns an error unless a label can have name.
func CheckLabelName(name string) error {
	if !labelNamePattern.MatchString(name) {
		return fmt.Errorf("label name %q must start with a lower-case letter, hold only those, digits, _ and -, and have at most 63 bytes", name)
	}
	return nil
}

// Validate checks the count, the names and the values. It accepts an empty value.
func (l Labels) Validate() error {
	if len(l) > MaxLabelCount {
		return fmt.Errorf("%d labels exceed the limit of %d", len(l), MaxLabelCount)
	}
	for _, name := range slices.Sorted(maps.Keys(l)) {
		if err := CheckLabelName(name); err != nil {
			return err
		}
		if err := checkLabelValue(l[name]); err != nil {
			return fmt.Errorf("value %q of label %s %w", l[name], name, err)
		}
	}
	return nil
}

func checkLabelValue(value string) error {
	switch {
	case len(value) > MaxLabelValueBytes:
		return fmt.Errorf("exceeds %d bytes", MaxLabelValueBytes)
	case value == NoneName:
		return fmt.Errorf("is reserved: the key %s counts what lacks the label", NoneName)
	case strings.ContainsAny(value, FieldSeparator+","):
		return fmt.Errorf("contains %q or %q, which separate the parts of a key and of a filter", FieldSeparator, ",")
	case !utf8.ValidString(value) || !norm.NFC.IsNormalString(value) || value != strings.TrimSpace(value) ||
		strings.ContainsFunc(value, func(r rune) bool { return !unicode.IsPrint(r) }):
		return errors.New("has a leading or trailing space or an unprintable character, or is not UTF-8 in Unicode form NFC")
	}
	return nil
}

// ParseLabels returns the labels of assignments, each of the form NAME=VALUE.
func ParseLabels(assignments []string) (Labels, error) {
	labels := Labels{}
	for _, assignment := range assignments {
		name, value, hasValue := strings.Cut(assignment, "=")
		if !hasValue {
			return nil, fmt.Errorf("label %q is not of the form NAME=VALUE", assignment)
		}
		if previous, exists := labels[name]; exists && previous != value {
			return nil, fmt.Errorf("label %s has the two values %q and %q", name, previous, value)
		}
		labels[name] = value
	}
	return labels, labels.Validate()
}

// Merge returns a copy of l with the values of changes, and without the labels whose value in changes is empty.
func (l Labels) Merge(changes Labels) Labels {
	merged := make(Labels, len(l)+len(changes))
	maps.Copy(merged, l)
	maps.Copy(merged, changes)
	maps.DeleteFunc(merged, func(_, value string) bool { return value == "" })
	return merged
}

// Contains reports whether l has every label of subset, with the same value.
func (l Labels) Contains(subset Labels) bool {
	for name, value := range subset {
		if l[name] != value {
			return false
		}
	}
	return true
}

// String returns the assignments by name, such as "role=cache,tier=embedded".
func (l Labels) String() string {
	assignments := make([]string, 0, len(l))
	for _, name := range slices.Sorted(maps.Keys(l)) {
		assignments = append(assignments, name+"="+l[name])
	}
	return strings.Join(assignments, ",")
}
