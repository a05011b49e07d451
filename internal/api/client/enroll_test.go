package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/apitest"
	"github.com/rivermark/sketchmon/internal/api/client"
	apiserver "github.com/rivermark/sketchmon/internal/api/server"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/setup/pki"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// rosterServer enrolls edges as api.Admin specifies, and can fail after it has done so.
type rosterServer struct {
	api.Backend
	api.Admin
	mutex      sync.Mutex
	edges      []traffic.Edge
	hashes     [][]byte
	losesReply bool
	onAdd      func()
}

func (s *rosterServer) Roster(context.Context) ([]traffic.Edge, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.edges, nil
}

func (s *rosterServer) CatalogVersion(context.Context) (uint64, error) { return 1, nil }
func (s *rosterServer) AwaitCatalog(context.Context) error             { return nil }

func (s *rosterServer) Status(context.Context, api.StatusOptions) (api.Status, error) {
	return api.Status{}, nil
}

func (s *rosterServer) Query(context.Context, query.Request) (*query.Answer, error) {
	return nil, query.ErrNotFound
}

func (s *rosterServer) AddEdges(_ context.Context, edges []api.NewEdge) (enrollments []api.Enrollment, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, edge := range edges {
		index := 0
		for index < len(s.edges) && s.edges[index].Name != edge.Name {
			index++
		}
		if index == len(s.edges) {
			s.edges = append(s.edges, traffic.Edge{ID: traffic.EdgeID(index + 1), Name: edge.Name, Region: edge.Region})
			s.hashes = append(s.hashes, edge.TokenHash)
		} else if !bytes.Equal(s.hashes[index], edge.TokenHash) {
			return nil, errortype.ErrConflict
		}
		enrollments = append(enrollments, api.Enrollment{Edge: s.edges[index], Coordinators: []string{"c1:7710"}, Authority: "authority"})
	}
	if s.onAdd != nil {
		s.onAdd()
	}
	if s.losesReply {
		s.losesReply = false
		return nil, query.ErrNoQuorum
	}
	return enrollments, nil
}

func (s *rosterServer) UpdateEdges(_ context.Context, updates []api.EdgeUpdate) (enrollments []api.Enrollment, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, update := range updates {
		index := slices.IndexFunc(s.edges, func(edge traffic.Edge) bool { return edge.Name == update.Name })
		s.hashes[index] = update.TokenHash
		enrollments = append(enrollments, api.Enrollment{Edge: s.edges[index], Coordinators: []string{"c1:7710"}, Authority: "authority"})
	}
	return enrollments, nil
}

func startRosterServer(t *testing.T, server *rosterServer) func(directory string, names ...string) error {
	url := apitest.Serve(t, apiserver.Options{Backend: server, Admin: server, AdminToken: "admin"}).URL
	c := newClient(t, client.Config{URLs: []string{url}, Token: "admin"})
	return func(directory string, names ...string) error {
		var edges []api.NewEdge
		for _, name := range names {
			edges = append(edges, api.NewEdge{Name: name, Region: "fra"})
		}
		_, err := c.Enroll(t.Context(), edges, directory)
		return err
	}
}

func TestEnrollLosesNoCredentialWithTheReply(t *testing.T) {
	server := &rosterServer{losesReply: true}
	directory := t.TempDir()
	enroll := startRosterServer(t, server)
	if err := enroll(directory, "a", "b"); !errors.Is(err, query.ErrNoQuorum) {
		t.Fatalf("the first call gives %v, expected the lost reply", err)
	}
	testkit.RequireNoError(t, enroll(directory, "c")) // An unrelated call must keep the pending tokens.
	testkit.RequireNoError(t, enroll(directory, "a", "b"))
	testkit.RequireNoError(t, enroll(directory, "a", "b", "c", "d"))

	entries, err := os.ReadDir(directory)
	if err != nil || len(entries) != 4 || len(server.edges) != 4 {
		t.Fatalf("the directory has %v (%v) for edges %v, expected 4 of each", entries, err, server.edges)
	}
	for index, edge := range server.edges {
		path := client.CredentialPath(directory, edge.Name)
		saved, err := credential.Load(path)
		testkit.RequireNoError(t, err)
		info, err := os.Stat(path)
		testkit.RequireNoError(t, err)
		if saved.EdgeID != edge.ID || !pki.VerifyToken(saved.Token, server.hashes[index]) || info.Mode().Perm() != 0o600 {
			t.Errorf("%s has mode %s and edge ID %d, or a token that the cluster refuses", path, info.Mode(), saved.EdgeID)
		}
	}
	if err := enroll(t.TempDir(), "a"); !errors.Is(err, errortype.ErrConflict) {
		t.Errorf("a second credential for an edge gives %v, expected ErrConflict", err)
	}
}

func TestTokenOfAMovedCredentialIsNeverIssuedAgain(t *testing.T) {
	for _, isRotation := range []bool{true, false} {
		server, directory := &rosterServer{}, t.TempDir()
		enroll, path := startRosterServer(t, server), client.CredentialPath(directory, "a")
		testkit.RequireNoError(t, enroll(directory, "a"))
		server.losesReply = true
		if err := enroll(directory, "a"); err == nil {
			t.Fatal("the second enrollment succeeded, expected the lost reply")
		}
		moved, err := credential.Load(path)
		testkit.RequireNoError(t, errors.Join(err, os.Remove(path)))
		if isRotation {
			// Release 2b44958 leaves the token pending.
			testkit.RequireNoError(t, os.WriteFile(filepath.Join(directory, ".pending-tokens.json"), []byte(`{"a":"`+moved.Token+`"}`), 0o600))
			url := apitest.Serve(t, apiserver.Options{Backend: server, Admin: server, AdminToken: "admin"}).URL
			_, err = newClient(t, client.Config{URLs: []string{url}, Token: "admin"}).RotateCredentials(t.Context(), []string{"a"}, directory)
		} else {
			server.edges, server.hashes = nil, nil
			err = enroll(directory, "a")
		}
		if err != nil || pki.VerifyToken(moved.Token, server.hashes[0]) {
			t.Errorf("with isRotation=%t, the call gives %v, and the moved token is valid", isRotation, err)
		}
	}
}

func TestInterruptedEnrollmentRevivesNoTokenOfARemovedEdge(t *testing.T) {
	directory := t.TempDir()
	// The directory appears after the call has looked for a file, and fails the write of that credential.
	blocked := client.CredentialPath(directory, "b")
	server := &rosterServer{onAdd: func() { _ = os.Mkdir(blocked, 0o700) }}
	enroll, path := startRosterServer(t, server), client.CredentialPath(directory, "a")
	if err := enroll(directory, "a", "b"); err == nil {
		t.Fatal("the enrollment succeeded, expected a failed write")
	}
	moved, err := credential.Load(path)
	testkit.RequireNoError(t, errors.Join(err, os.Remove(path)))
	server.edges, server.hashes = nil, nil
	if err := enroll(directory, "a"); err != nil || pki.VerifyToken(moved.Token, server.hashes[0]) {
		t.Errorf("the second enrollment gives %v, and the revoked token is valid", err)
	}
}

func TestEnrollOverwritesNoOtherFile(t *testing.T) {
	server := &rosterServer{}
	directory := t.TempDir()
	testkit.RequireNoError(t, startRosterServer(t, &rosterServer{})(directory, "other-cluster"))
	testkit.RequireNoError(t, os.WriteFile(client.CredentialPath(directory, "notes"), []byte("todo: 1\n"), 0o600))
	enroll := startRosterServer(t, server)
	for name, expected := range map[string]string{"other-cluster": "revoked or belongs to another cluster", "notes": "not a credential", "../a": "edge name"} {
		if err := enroll(directory, "new", name); !strings.Contains(fmt.Sprint(err), expected) || len(server.edges) > 0 {
			t.Errorf("enrolling %s gives %v and enrolls %v, expected %q and none", name, err, server.edges, expected)
		}
	}
}

func TestEnrollReportsDirectionsThatAnEdgeKeeps(t *testing.T) {
	server := &rosterServer{}
	directory := t.TempDir()
	enroll := startRosterServer(t, server)
	testkit.RequireNoError(t, enroll(directory, "a"))
	server.edges[0].Directions = traffic.BothDirections
	testkit.RequireNoError(t, enroll(directory, "a"))
	server.edges[0].Directions = traffic.IngressOnly
	if err := enroll(directory, "a"); !strings.Contains(fmt.Sprint(err), "keeps its earlier directions") {
		t.Errorf("enrolling an ingress edge for both directions gives %v, expected an error that names them", err)
	}
}
