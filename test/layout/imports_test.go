// Package layout checks that imports follow the flow of data.
package layout

import (
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/testkit"
)

const (
	modulePrefix = "github.com/rivermark/sketchmon/"
	moduleRoot   = "../.."
)

// patterns name packages with everything below them, or with "/*" only what is below.
// This module's start with a slash and omit "internal/".
type patterns []string

func (p patterns) matches(name string) bool {
	return slices.ContainsFunc(p, func(pattern string) bool {
		return name == pattern || strings.HasPrefix(name, strings.TrimSuffix(pattern, "/*")+"/")
	})
}

const wholeModule = ""

var sharedValues = patterns{"/traffic", "/contract", "/catalog", "/customer"}

// rules apply to the direct imports of files that are not tests, on every platform.
var rules = []struct {
	importers, exemptImporters patterns
	forbidden, allowed         patterns
	reason                     string
}{
	{
		importers: patterns{"/stats"},
		forbidden: patterns{wholeModule},
		allowed:   slices.Concat(sharedValues, patterns{"/stats", "/errortype", "/parallel", "/querybudget", "/proto/planpb", "/proto/querypb", "/proto/rowpb"}),
		reason:    "the edge, the coordinator and the simulator run the same statistics, so they depend on none of them",
	},
	{
		importers: slices.Concat(sharedValues, patterns{"/stats"}),
		forbidden: patterns{"os", "net", "log", "syscall", "google.golang.org/grpc", "github.com/cockroachdb/pebble", "github.com/prometheus"},
		allowed:   patterns{"net/netip"},
		reason:    "code without I/O is deterministic, and can be tested and simulated in memory",
	},
	{
		importers: sharedValues,
		forbidden: patterns{"/edge", "/coordinator", "/api"},
		reason:    "every process links the shared values",
	},
	{
		importers: patterns{"/edge", "/collector"},
		forbidden: patterns{"/coordinator", "/api"},
		reason:    "an edge knows a coordinator only by the ingest protocol, and a program that embeds it links no Raft or database",
	},
	{
		importers: patterns{"/coordinator"},
		forbidden: patterns{"/edge", "/collector"},
		reason:    "a coordinator knows an edge only by the ingest protocol, and serves edges of other versions",
	},
	{
		importers: patterns{"/coordinator/storage", "/coordinator/replica"},
		forbidden: patterns{"/stats/query", "/api"},
		reason:    "stored data must keep its meaning when queries and the API change",
	},
	{
		importers: patterns{"/coordinator/ingest", "/coordinator/peer", "/errortype"},
		forbidden: patterns{"/api"},
		reason:    "the protocols of edges and coordinators must not change with the HTTP API",
	},
	{
		importers: patterns{"/errortype"},
		forbidden: patterns{wholeModule},
		reason:    "every package may return these errors",
	},
	{
		importers: patterns{"/coordinator/peer"},
		forbidden: patterns{"/stats", "/catalog", "/coordinator"},
		reason:    "the transport between coordinators carries any call; peercall knows their types",
	},
	{
		importers: patterns{"/coordinator/replica"},
		forbidden: patterns{wholeModule},
		allowed:   patterns{"/proto/replicapb", "/pebbleread", "/segment"},
		reason:    "replication works for any state machine, and is simulated with a small one",
	},
	{
		importers: patterns{"/coordinator/*", "/api/client", "/api/display"},
		forbidden: patterns{"/api/server", "/api/web"},
		reason:    "only the wiring of a process links the HTTP server and its web page; its parts use the types at the root of api",
	},
	{
		importers:       patterns{wholeModule},
		exemptImporters: patterns{"/cmd", "/bench", "/test", "/lab", "/api/apitest", "/testcluster"},
		forbidden:       patterns{"/lab", "/testcluster"},
		reason:          "the product must not depend on the code that simulates and measures it",
	},
}

func TestImportsFollowRules(t *testing.T) {
	imports := listImports(t)
	for _, rule := range rules {
		if !slices.ContainsFunc(imports, func(pair [2]string) bool { return rule.importers.matches(pair[0]) }) {
			t.Errorf("no package matches %q", rule.importers)
		}
		for _, pair := range imports {
			importer := pair[0]
			imported := pair[1]
			isCovered := rule.importers.matches(importer) && !rule.exemptImporters.matches(importer)
			if isCovered && rule.forbidden.matches(imported) && !rule.allowed.matches(imported) {
				t.Errorf("%s must not import %s: %s", importer, imported, rule.reason)
			}
		}
	}
}

// listImports returns each distinct pair of importer and imported package, named as in patterns.
func listImports(t *testing.T) (imports [][2]string) {
	shorten := func(path string) string {
		if relative, isOwn := strings.CutPrefix(path, modulePrefix); isOwn {
			return "/" + strings.TrimPrefix(relative, "internal/")
		}
		return path
	}
	testkit.RequireNoError(t, filepath.WalkDir(moduleRoot, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && slices.Contains([]string{".git", "node_modules", "testdata"}, entry.Name()) && entry.IsDir() {
			return fs.SkipDir
		}
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		directory := strings.TrimPrefix(filepath.ToSlash(filepath.Dir(path)), moduleRoot+"/")
		for _, imported := range file.Imports {
			if pair := [2]string{shorten(modulePrefix + directory), shorten(strings.Trim(imported.Path.Value, `"`))}; !slices.Contains(imports, pair) {
				imports = append(imports, pair)
			}
		}
		return nil
	}))
	return imports
}
