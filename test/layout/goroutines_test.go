package layout

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/testkit"
)

// Nothing recovers from a panic in a plain goroutine, so one that a read starts would let a query end the process.
func TestReadsStartNoPlainGoroutine(t *testing.T) {
	directories := []string{
		"api", "api/report", "api/server", "api/stepexport", "api/sampleexport", "stats/aggregate", "stats/baseline", "stats/pull", "stats/query",
		"coordinator/read/router", "coordinator/read/pulling", "coordinator/read/rowquery",
	}
	// These wait for Raft or for other shards, and compute nothing from a request.
	exemptFiles := []string{"defaultepoch.go", "ownshard.go"}
	fileSet := token.NewFileSet()
	for _, directory := range directories {
		paths, err := filepath.Glob(moduleRoot + "/internal/" + directory + "/*.go")
		if err != nil || len(paths) == 0 {
			t.Fatalf("found %d files in %s: %v", len(paths), directory, err)
		}
		for _, path := range paths {
			if strings.HasSuffix(path, "_test.go") || slices.Contains(exemptFiles, filepath.Base(path)) {
				continue
			}
			file, err := parser.ParseFile(fileSet, path, nil, parser.SkipObjectResolution)
			testkit.RequireNoError(t, err)
			for node := range ast.Preorder(file) {
				_, isGo := node.(*ast.GoStmt)
				selector, isSelector := node.(*ast.SelectorExpr)
				if isGo || isSelector && (types.ExprString(selector) == "sync.WaitGroup" || types.ExprString(selector.X) == "errgroup") {
					t.Errorf("%s: use parallel.Group or parallel.WaitGroup, which carry a panic to the caller", fileSet.Position(node.Pos()))
				}
			}
		}
	}
}
