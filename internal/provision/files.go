package provision

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"

	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/configfile"
	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/pki"
)

// The files of a cluster's directory. The first three are also in each coordinator's.
const (
	authorityFileName    = "authority.crt"
	readTokenFileName    = "read.token"
	adminTokenFileName   = "admin.token"
	authorityKeyFileName = "authority.key"
	layoutFileName       = "cluster.yaml"
	adminClientFileName  = "client.yaml"
	readClientFileName   = "client-read.yaml"
)

// The files that are only in a coordinator's directory.
const (
	configFileName      = "coordinator.yaml"
	certificateFileName = "coordinator.crt"
	keyFileName         = "coordinator.key"
	dataDirectoryName   = "data"
)

// fileSet holds the contents of files by name.
type fileSet map[string][]byte

func (f fileSet) writeFiles(directory string) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	for name, data := range f {
		if err := configfile.WriteFile(filepath.Join(directory, name), data); err != nil {
			return err
		}
	}
	return nil
}

func writeSecrets(directory string) error {
	authority, err := pki.NewAuthority()
	if err != nil {
		return err
	}
	return fileSet{
		authorityFileName: authority.Certificate, authorityKeyFileName: authority.Key,
		readTokenFileName: []byte(pki.NewToken() + "\n"), adminTokenFileName: []byte(pki.NewToken() + "\n"),
	}.writeFiles(directory)
}

func readSecrets(directory string) (fileSet, error) {
	secrets := fileSet{}
	for _, name := range []string{authorityFileName, authorityKeyFileName, readTokenFileName, adminTokenFileName} {
		var err error
		if secrets[name], err = os.ReadFile(filepath.Join(directory, name)); err != nil {
			return nil, err
		}
	}
	return secrets, nil
}

// writeCoordinator writes everything but the data directory. f is from readSecrets.
func (f fileSet) writeCoordinator(directory string, config coordinator.Config) error {
	host, _, _ := net.SplitHostPort(config.API.Address()) // Config.Validate has accepted it
	identity, err := pki.IssueCoordinator(pki.KeyPair{Certificate: f[authorityFileName], Key: f[authorityKeyFileName]},
		config.Name, host, "localhost", "127.0.0.1")
	if err != nil {
		return err
	}
	if err := os.Mkdir(directory, 0o700); err != nil {
		return err
	}
	err = fileSet{
		authorityFileName: f[authorityFileName], readTokenFileName: f[readTokenFileName], adminTokenFileName: f[adminTokenFileName],
		certificateFileName: identity.Certificate, keyFileName: identity.Key,
	}.writeFiles(directory)
	return errors.Join(err, configfile.Save(filepath.Join(directory, configFileName), config))
}

func loadLayout(directory string) (layout, error) {
	var cluster layout
	if err := configfile.Load(filepath.Join(directory, layoutFileName), &cluster); err != nil {
		return cluster, fmt.Errorf("read the cluster that `sketchmon init` wrote: %w", err)
	}
	return cluster, nil
}

func (l layout) writeClusterFiles(directory string, secrets fileSet) error {
	config := client.Config{Authority: string(secrets[authorityFileName])}
	for number, nodes := range l.Shards {
		for _, node := range nodes {
			config.URLs = append(config.URLs, l.newConfig(number, node).APIURL())
		}
	}
	saveClient := func(name, tokenFileName string) error {
		config.Token = strings.TrimSpace(string(secrets[tokenFileName]))
		return configfile.Save(filepath.Join(directory, name), config)
	}
	return errors.Join(saveClient(adminClientFileName, adminTokenFileName), saveClient(readClientFileName, readTokenFileName),
		configfile.Save(filepath.Join(directory, layoutFileName), l))
}
