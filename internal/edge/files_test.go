package edge

import (
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/testkit"
)

func TestPageFileHoldsTheLastValueOfAnySize(t *testing.T) {
	file := pageFile{path: filepath.Join(t.TempDir(), "plans")}
	defer file.close()
	for _, length := range []int{100, 10, pageBytes - 6, pageBytes - 5, 3 * pageBytes, 1, 50} {
		expected := strings.Repeat("x", length)
		testkit.RequireNoError(t, file.writeJSON([]byte(`"`+expected+`"`)))
		data, err := readChecksummedFile(file.path)
		testkit.RequireNoError(t, err)
		var actual string
		if err := json.Unmarshal(data, &actual); err != nil || actual != expected {
			t.Errorf("the file has %d characters and the error %v, expected %d", len(actual), err, length)
		}
	}
}
