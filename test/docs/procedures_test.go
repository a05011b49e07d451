package docs

import (
	"os"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/testkit"
)

// A procedure that omits one of these edits leaves a host or a coordinator unable to connect.
func TestProceduresNameEachFileToEdit(t *testing.T) {
	for _, test := range []struct {
		page, start string
		expected    []string
	}{
		{"operate.md", "### Replace the authority", []string{"credential file", "`.relay`", "`join-token.yaml`", "`credential.yaml`", "`browser-authority.crt`"}},
		{"recovery.md", "since when changes may be lost", []string{"`fleet list`", "`fleet relay list`", "`fleet token list`", "`token list`"}},
		{"recovery.md", "sketchmon recover activate --shards", []string{"`peers` of every other coordinator"}},
	} {
		_, procedure, _ := strings.Cut(readPage(t, test.page), test.start)
		procedure, _, _ = strings.Cut(procedure, "\n#")
		for _, expected := range test.expected {
			if !strings.Contains(procedure, expected) {
				t.Errorf("the procedure after %q does not name %s", test.start, expected)
			}
		}
	}
}

func readPage(t *testing.T, name string) string {
	page, err := os.ReadFile("../../docs/" + name)
	testkit.RequireNoError(t, err)
	return string(page)
}

// An operator reads this page during an outage.
func TestRecoveryPageIsShort(t *testing.T) {
	const maxWordCount = 700
	if actual := len(strings.Fields(strings.NewReplacer("|", " ", "---", " ").Replace(readPage(t, "recovery.md")))); actual > maxWordCount {
		t.Errorf("recovery.md has %d words, expected at most %d", actual, maxWordCount)
	}
}
