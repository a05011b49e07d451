package join

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/rivermark/sketchmon/internal/setup/configfile"
	"github.com/rivermark/sketchmon/internal/setup/credential"
)

// The join token decides which cluster a host belongs to. Every cluster numbers its edges from 1, and a new one can
// have the addresses and the authority of an earlier one, so the credential of that one looks merely wrong to it.

// archiveDirectoryName holds the files for the cluster that the host last belonged to.
const archiveDirectoryName = "previous-cluster"

// IsForAnotherCluster reports whether the data directory is known to be for another cluster than the join token.
func (c Client) IsForAnotherCluster() bool {
	token, err := credential.LoadJoinToken(c.TokenFile)
	if err != nil || token.ClusterID == "" {
		return false
	}
	if stored, _ := c.LoadCredential(); stored.ClusterID != "" {
		return stored.ClusterID != token.ClusterID
	}
	hashSecret := c.readHashSecret()
	return hashSecret != 0 && credential.ComputeClusterID(hashSecret) != token.ClusterID
}

// readHashSecret returns that of the stored configuration, or 0.
func (c Client) readHashSecret() uint64 {
	if c.ReadConfiguration != nil {
		if schemas := c.ReadConfiguration().GetSchemas(); len(schemas) > 0 {
			return schemas[0].GetHashSecret()
		}
	}
	return 0
}

// ArchiveCluster moves the identity, the files that match statePatterns, and the file of ReadConfiguration to archiveDirectoryName.
// A pending request stays, since any cluster accepts it. IsForAnotherCluster is true until the last file has moved.
func (c Client) ArchiveCluster(statePatterns []string, configurationFileName string) error {
	archive := filepath.Join(c.Directory, archiveDirectoryName)
	// An archive without that file may be from an interrupted call.
	if _, err := os.Stat(filepath.Join(archive, configurationFileName)); err == nil {
		if err := os.RemoveAll(archive); err != nil {
			return err
		}
	}
	if err := configfile.CreateDirectory(archive); err != nil {
		return err
	}
	identityPatterns := []string{retiredFilePrefix + "*", failuresFileName, joinedStartFileName, receiptFileName, credentialFileName, configurationFileName}
	for _, pattern := range slices.Concat(statePatterns, identityPatterns) {
		names, err := fs.Glob(os.DirFS(c.Directory), pattern)
		for _, name := range names {
			target := filepath.Join(archive, name)
			err = errors.Join(err, os.RemoveAll(target), os.Rename(filepath.Join(c.Directory, name), target))
		}
		if err := errors.Join(err, configfile.SyncDirectory(c.Directory)); err != nil {
			return err
		}
	}
	c.Logger.Warn("the join token is for another cluster than the data directory; joining as a new edge", "previous_files", archive)
	return nil
}
