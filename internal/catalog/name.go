package catalog

import (
	"fmt"
	"regexp"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// namePattern keeps the name of an edge or region usable as a file name, a path segment and a label.
var namePattern = regexp.MustCompile(`^[\pL\pN][\pL\pM\pN ._:@+()-]*$`)

// MaxNameBytes limits the name of an edge or a region.
const MaxNameBytes = 128

// refusedInfix occurs only in the names of refused hosts.
const refusedInfix = " (refused "

// CheckName returns an error unless an edge or a region, as kind states, can have name.
func CheckName(kind, name string) error {
	if len(name) > MaxNameBytes || !namePattern.MatchString(name) {
		return fmt.Errorf("%s name %q must start with a letter or digit, hold only those, spaces and ._:@+()-, and have at most %d bytes",
			kind, name, MaxNameBytes)
	}
	return nil
}

// checkNewName is CheckName for an edge that is not enrolled yet. It also refuses a name that displays as another does.
func checkNewName(name string) error {
	if err := checkDistinctName("edge", name); err != nil {
		return err
	}
	if strings.Contains(name, refusedInfix) {
		return fmt.Errorf("edge name %q contains %q, which marks refused hosts", name, refusedInfix)
	}
	return nil
}

// CheckTokenName is CheckName for an APIToken. It also refuses a name that the audit log would display as another.
func CheckTokenName(name string) error { return checkDistinctName("token", name) }

func checkDistinctName(kind, name string) error {
	if err := CheckName(kind, name); err != nil {
		return err
	}
	isInvisible := func(r rune) bool {
		return unicode.In(r, unicode.Other_Default_Ignorable_Code_Point, unicode.Variation_Selector)
	}
	if strings.Contains(name+" ", "  ") || strings.ContainsFunc(name, isInvisible) || !norm.NFC.IsNormalString(name) {
		return fmt.Errorf("%s name %+q can be mistaken for another: it has a trailing or repeated space, an invisible character, or is not in Unicode form NFC", kind, name)
	}
	return nil
}

// formatRefusedName returns a name that leaves the requested one free.
func formatRefusedName(request Join) string {
	suffix := fmt.Sprintf("%s%.4x)", refusedInfix, request.TokenHash)
	return strings.ToValidUTF8(request.Name[:min(len(request.Name), MaxNameBytes-len(suffix))], "") + suffix
}
