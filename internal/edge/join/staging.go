package join

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/rivermark/sketchmon/internal/setup/configfile"
)

// A host whose disk hangs stages its first identity in the runtime directory. A restart finds it there, and so does not enroll
// the host twice. Whoever has the lock of the data directory moves it there before any other use of the identity.

const stagingDirectoryName, probeFileName = "identity", "probe"

// Stage returns the client that keeps the identity of c in c.RuntimeDirectory, which must be set.
func (c Client) Stage() (Client, error) {
	staged := c.selectStaged()
	return staged, configfile.CreateDirectory(staged.Directory)
}

func (c Client) selectStaged() Client {
	c.dataDirectory, c.Directory, c.ReadConfiguration = c.Directory, filepath.Join(c.RuntimeDirectory, stagingDirectoryName), nil
	return c
}

// ProbeDirectory returns once the disk has completed or refused a synced write.
func (c Client) ProbeDirectory() error {
	path := filepath.Join(c.Directory, probeFileName)
	return errors.Join(configfile.WriteFile(path, []byte{0}), deleteFile(path))
}

// HasStaged reports whether the runtime directory has an identity.
func (c Client) HasStaged() bool {
	return c.RuntimeDirectory != "" && c.selectStaged().MayHaveIdentity()
}

// MoveStaged moves a staged identity to Directory, unless that has a credential. It may be repeated after an error or a crash.
func (c Client) MoveStaged() error {
	staged := c.selectStaged()
	if !c.HasStaged() {
		return nil
	}
	if _, err := c.LoadCredential(); errors.Is(err, fs.ErrNotExist) {
		for _, name := range []string{joinedStartFileName, receiptFileName, requestFileName, credentialFileName} {
			data, err := os.ReadFile(filepath.Join(staged.Directory, name))
			if err == nil {
				err = configfile.WriteFile(filepath.Join(c.Directory, name), data)
			}
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	return os.RemoveAll(staged.Directory)
}
