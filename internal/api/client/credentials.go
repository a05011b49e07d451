package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/gofrs/flock"
	"golang.org/x/sync/errgroup"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/setup/configfile"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/setup/pki"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// pendingFileName holds, by edge name, the tokens that may be enrolled but have no credential file yet.
	pendingFileName = ".pending-tokens.json"
	// idSuffix follows a name in the pending file's key of the ID under which that name's token was enrolled. No name contains it.
	idSuffix = "#"
	// concurrentWriteCount lets the file system group the syncs of credential files.
	concurrentWriteCount = 64
)

// CredentialPath returns the path at which Enroll writes an edge's credential.
func CredentialPath(directory, edge string) string { return filepath.Join(directory, edge+".yaml") }

// issuer holds the steps in which an enrollment and a rotation differ.
type issuer struct {
	// chooseToken is called for each name that has a credential file, with the ID that the name
	// has in the roster, or 0. It returns the token to keep, or "" for a new one.
	chooseToken func(index int, existing credential.Credential, enrolledID traffic.EdgeID) (string, error)
	// isRotation forbids a pending token, which may be the one to revoke.
	isRotation bool
	// send gives the cluster the token hashes of the names from offset onward.
	send func(offset int, hashes [][]byte) ([]api.Enrollment, error)
}

// issueCredentials writes the credential file of each of names in directory. Every token is on
// disk before the cluster learns its hash, so after any failure the same call completes the work.
func (c *Client) issueCredentials(ctx context.Context, names []string, directory string, steps issuer) ([]api.Enrollment, error) {
	if err := configfile.CreateDirectory(directory); err != nil {
		return nil, err
	}
	lock := flock.New(directory, flock.SetFlag(os.O_RDONLY))
	if isLocked, err := lock.TryLock(); err != nil {
		return nil, fmt.Errorf("lock %s: %w", directory, err)
	} else if !isLocked {
		return nil, fmt.Errorf("another process is writing credentials in %s", directory)
	}
	defer lock.Close()

	roster, err := c.Roster(ctx)
	if err != nil {
		return nil, err
	}
	tokens, pending, err := chooseTokens(names, roster, directory, steps)
	if err != nil {
		return nil, err
	}
	if err := savePendingTokens(pending, directory); err != nil {
		return nil, err
	}
	var enrollments []api.Enrollment
	for batch := range slices.Chunk(names, api.MaxEdgeBatchSize) {
		hashes := make([][]byte, len(batch))
		for index, name := range batch {
			hashes[index] = pki.HashToken(tokens[name])
		}
		enrolled, err := steps.send(len(enrollments), hashes)
		if err != nil {
			return nil, err
		}
		if !slices.EqualFunc(batch, enrolled, func(name string, enrollment api.Enrollment) bool { return name == enrollment.Name }) {
			return nil, errors.New("the coordinator's reply does not list the requested edges")
		}
		for _, enrollment := range enrolled {
			pending[enrollment.Name+idSuffix] = fmt.Sprint(enrollment.ID)
		}
		if err := savePendingTokens(pending, directory); err != nil {
			return nil, err
		}
		if err := saveCredentials(enrolled, tokens, directory, steps.isRotation); err != nil {
			return nil, err
		}
		enrollments = append(enrollments, enrolled...)
		for _, name := range batch {
			deletePendingToken(pending, name)
		}
		if err := savePendingTokens(pending, directory); err != nil {
			return nil, err
		}
	}
	return enrollments, nil
}

// chooseTokens returns the token of each of names, and the directory's pending tokens. The token of a credential file
// is never pending, since the file may be moved to its edge, and the token must not be issued again.
func chooseTokens(names []string, roster []traffic.Edge, directory string, steps issuer) (tokens, pending map[string]string, _ error) {
	tokens, pending = map[string]string{}, map[string]string{}
	pendingPath := filepath.Join(directory, pendingFileName)
	data, err := os.ReadFile(pendingPath)
	if err == nil {
		err = json.Unmarshal(data, &pending)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, fmt.Errorf("read %s: %w", pendingPath, err)
	}
	idByName := map[string]traffic.EdgeID{}
	for _, edge := range roster {
		idByName[edge.Name] = edge.ID
	}
	for index, name := range names {
		var keptToken string
		existing, err := credential.Load(CredentialPath(directory, name))
		if err == nil {
			if keptToken, err = steps.chooseToken(index, existing, idByName[name]); err != nil {
				return nil, nil, err
			}
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, nil, fmt.Errorf("refusing to overwrite a file that is not a credential: %w", err)
		}
		id, wasEnrolled := pending[name+idSuffix]
		if isRevoked := wasEnrolled && id != fmt.Sprint(idByName[name]); isRevoked || steps.isRotation || keptToken != "" {
			deletePendingToken(pending, name)
		}
		if tokens[name] = cmp.Or(keptToken, pending[name], pki.NewToken()); keptToken == "" {
			pending[name] = tokens[name]
		}
	}
	return tokens, pending, nil
}

func deletePendingToken(pending map[string]string, name string) {
	delete(pending, name)
	delete(pending, name+idSuffix)
}

func savePendingTokens(tokens map[string]string, directory string) error {
	path := filepath.Join(directory, pendingFileName)
	if len(tokens) == 0 {
		return os.RemoveAll(path)
	}
	data, err := json.Marshal(tokens)
	if err != nil {
		return err
	}
	return configfile.WriteFile(path, data)
}

// saveCredentials writes the first epochs too if isRotation, since the file may replace that of a host that has joined.
func saveCredentials(enrollments []api.Enrollment, tokens map[string]string, directory string, isRotation bool) error {
	var group errgroup.Group
	group.SetLimit(concurrentWriteCount)
	for _, enrollment := range enrollments {
		group.Go(func() error {
			issued := credential.Credential{
				Edge:         enrollment.Name,
				EdgeID:       enrollment.ID,
				Region:       enrollment.Region,
				Token:        tokens[enrollment.Name],
				Coordinators: enrollment.Coordinators,
				Authority:    enrollment.Authority,
			}
			if isRotation {
				issued.FirstEpoch = enrollment.FirstEpoch
			}
			return issued.Save(CredentialPath(directory, enrollment.Name))
		})
	}
	return group.Wait()
}
