package api

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// LabelSet is labels of a region, an edge, or an interface of an edge. In a request, an empty value removes a label.
type LabelSet = catalog.LabelSet

// ValidateLabelSet checks an element of a request to set labels.
func ValidateLabelSet(set LabelSet) error {
	var err error
	switch {
	case (set.Region == "") == (set.Edge == "") || set.Interface != "" && set.Edge == "":
		return errors.New("a set of labels needs either a region, or an edge with an optional interface")
	case set.IsDeclared:
		return fmt.Errorf("only the configuration of edge %q sets its declared labels", set.Edge)
	case set.IsJoinBase:
		return fmt.Errorf("only a join of edge %q sets join_base", set.Edge)
	case set.Interface != "":
		err = traffic.CheckInterfaceName(set.Interface)
	}
	if err = cmp.Or(err, set.Labels.Validate()); err != nil {
		return fmt.Errorf("%s: %w", set.LabelTarget, err)
	}
	return nil
}
