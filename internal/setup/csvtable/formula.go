package csvtable

import (
	"fmt"
	"regexp"
	"strings"
)

var (
	// errorValue matches what a spreadsheet saves for a failed formula or a narrow column, such as #N/A, #BEZUG! or ####.
	errorValue = regexp.MustCompile(`^(#[¡¿]?\p{Lu}[\p{Lu}\d/_. ]*[!?]|#\p{Lu}/\p{Lu}|#(NV|SAKNAS|PUUTTUU|YOK|HIÁNYZIK)|#{3,}|Err:\d{3})$`)
	// shortenedNumber matches what a spreadsheet saves for a long number, such as 1.23457E+11 for 123456789012.
	shortenedNumber = regexp.MustCompile(`^\d([.,]\d+)?E\+\d{2,3}$`)
)

// checkName fails if a spreadsheet may have saved cell in place of a name. Different names would then be merged.
func checkName(cell string) error {
	const advice = "or write an apostrophe before it if that is the name"
	switch {
	case (strings.HasPrefix(cell, "#") || strings.HasPrefix(cell, "Err:")) && errorValue.MatchString(cell):
		return fmt.Errorf("%.100q is a spreadsheet's error value; correct its formula, %s", cell, advice)
	case strings.Contains(cell, "E+") && shortenedNumber.MatchString(cell):
		return fmt.Errorf("%.100q is a number that a spreadsheet has shortened; format the column as text and restore the digits, %s", cell, advice)
	}
	return nil
}

// needsEscape reports whether a spreadsheet would evaluate text, or checkName refuse it, were it without its leading apostrophes.
func needsEscape(text string) bool {
	text = strings.TrimLeft(strings.TrimLeft(text, "'"), " ")
	return text != "" && strings.IndexByte("=+-@\t\r\n", text[0]) >= 0 || checkName(text) != nil
}

// EscapeFormula returns text as a cell that a spreadsheet does not evaluate, and that Row.Text and Row.Name restore.
func EscapeFormula(text string) string {
	if needsEscape(text) {
		return "'" + text
	}
	return text
}

func unescapeFormula(cell string) string {
	if text, isEscaped := strings.CutPrefix(cell, "'"); isEscaped && needsEscape(text) {
		return text
	}
	return cell
}
