package layout

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/testkit"
)

// A part that holds a member.Member can reach every other part's state, so that its dependencies cannot be read or replaced.
func TestOnlyWiringNamesMember(t *testing.T) {
	paths, err := filepath.Glob(moduleRoot + "/internal/coordinator/*/*.go")
	testkit.RequireNoError(t, err)
	nestedPaths, err := filepath.Glob(moduleRoot + "/internal/coordinator/*/*/*.go")
	if paths = append(paths, nestedPaths...); err != nil || len(nestedPaths) == 0 {
		t.Fatalf("found %d files in the coordinator's parts: %v", len(paths), err)
	}
	fileSet := token.NewFileSet()
	for _, path := range paths {
		if strings.HasSuffix(path, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(fileSet, path, nil, parser.SkipObjectResolution)
		testkit.RequireNoError(t, err)
		for node := range ast.Preorder(file) {
			if isMemberPointer(node) {
				t.Errorf("%s: declare an interface of the required methods in place of *member.Member", fileSet.Position(node.Pos()))
			}
		}
	}
}

func isMemberPointer(node ast.Node) bool {
	pointer, isPointer := node.(*ast.StarExpr)
	return isPointer && types.ExprString(pointer.X) == "member.Member"
}
