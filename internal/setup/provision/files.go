package provision

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/replica"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/setup/configfile"
	"github.com/rivermark/sketchmon/internal/setup/pki"
)

// The files of a cluster's directory. The first three are also in each machine's.
const (
	authorityFileName        = "authority.crt"
	readTokenFileName        = "read.token"
	adminTokenFileName       = "admin.token"
	authorityKeyFileName     = "authority.key"
	browserAuthorityFileName = "browser-authority.crt"
	layoutFileName           = "cluster.yaml"
	adminClientFileName      = "client.yaml"
	readClientFileName       = "client-read.yaml"
	targetsFileName          = "prometheus-targets.yaml"
)

// previousPrefix, before a token's file name, names a token that coordinators still accept during a rotation.
const previousPrefix = "previous-"

// The files that are only in a machine's directory.
const (
	certificateFileName = "coordinator.crt"
	keyFileName         = "coordinator.key"
	dataDirectoryName   = "data"
)

// fileSet holds the contents of files by name.
type fileSet map[string][]byte

func (f fileSet) writeFiles(directory string) error {
	if err := configfile.CreateDirectory(directory); err != nil {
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

func readFiles(directory string, names ...string) (fileSet, error) {
	files := fileSet{}
	for _, name := range names {
		var err error
		if files[name], err = os.ReadFile(filepath.Join(directory, name)); err != nil {
			return nil, err
		}
	}
	return files, nil
}

// listHosts returns the hosts by which clients reach the API of nodes.
func listHosts(nodes ...Node) []string {
	hosts := []string{"localhost", "127.0.0.1"}
	for _, node := range nodes {
		if host, _ := node.splitAddress(); !slices.Contains(hosts, host) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// writeMachine creates the directory of node's machine in the cluster's, with the secrets that its members share.
func writeMachine(clusterDirectory string, node Node) error {
	files, err := readFiles(clusterDirectory, authorityFileName, authorityKeyFileName, readTokenFileName, adminTokenFileName)
	if err != nil {
		return err
	}
	for _, name := range []string{readTokenFileName, adminTokenFileName} {
		previous, err := os.ReadFile(filepath.Join(clusterDirectory, previousPrefix+name))
		if err == nil {
			files[name] = fmt.Appendf(nil, "%s\n%s\n", bytes.TrimSpace(files[name]), bytes.TrimSpace(previous))
		} else if !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	authority := pki.KeyPair{Certificate: files[authorityFileName], Key: files[authorityKeyFileName]}
	delete(files, authorityKeyFileName)
	identity, err := pki.IssueCoordinator(authority, node.Name, listHosts(node)...)
	if err != nil {
		return err
	}
	files[certificateFileName] = identity.Certificate
	files[keyFileName] = identity.Key

	directory := filepath.Join(clusterDirectory, node.Name)
	if err := os.Mkdir(directory, 0o700); errors.Is(err, os.ErrExist) {
		return fmt.Errorf("directory %s exists, and may hold a coordinator's data; move it away first", directory)
	} else if err != nil {
		return err
	}
	return files.writeFiles(directory)
}

// writeCoordinator writes the files of a member of the shard with the given number, except its data, into its machine's directory.
func (l layout) writeCoordinator(clusterDirectory string, number int, node Node) (written Coordinator, err error) {
	machine := catalog.FindMachine(node.Name)
	directory := filepath.Join(clusterDirectory, machine)
	if node.Name == machine {
		err = writeMachine(clusterDirectory, node)
	} else {
		err = configfile.CreateDirectory(directory) // The operator may have moved it to the machine.
	}
	if err != nil {
		return written, err
	}
	config := l.newConfigFile(number, node)
	written = Coordinator{
		Name:          node.Name,
		Shard:         number,
		HasNoRegions:  config.NoRegions,
		ConfigFile:    filepath.Join(directory, node.formatConfigFileName()),
		DataDirectory: filepath.Join(directory, config.DataDirectory),
		APIURL:        config.APIURL(),
	}
	return written, configfile.Save(written.ConfigFile, config)
}

// writeShards writes the coordinators of the shards from firstNumber onward, with their first data.
func (l layout) writeShards(directory string, firstNumber int, writeState func(*pebble.Batch) error) (Cluster, error) {
	var coordinators []Coordinator
	for number := firstNumber; number < len(l.Shards); number++ {
		dataDirectories := map[string]string{}
		for _, node := range l.Shards[number] {
			written, err := l.writeCoordinator(directory, number, node)
			if err != nil {
				return Cluster{}, err
			}
			coordinators = append(coordinators, written)
			dataDirectories[node.Name] = written.DataDirectory
		}
		members := l.listMembers(number)
		var directories []string
		for _, member := range members {
			directories = append(directories, dataDirectories[member.Name])
		}
		err := replica.Bootstrap(members, directories, func(batch *pebble.Batch) error {
			return errors.Join(store.WriteFeatureVersion(batch, catalog.FeatureVersion), writeState(batch))
		})
		if err != nil {
			return Cluster{}, fmt.Errorf("bootstrap shard %d: %w", number, err)
		}
	}
	return l.writeClusterFiles(directory, coordinators)
}

// targetGroup is an entry of a file for Prometheus's file_sd_configs.
type targetGroup struct {
	Targets []string          `yaml:"targets"`
	Labels  map[string]string `yaml:"labels"`
}

// writeClusterFiles writes the files that list all shards. The result names coordinators.
func (l layout) writeClusterFiles(directory string, coordinators []Coordinator) (Cluster, error) {
	files, err := readFiles(directory, authorityFileName, authorityKeyFileName, readTokenFileName, adminTokenFileName)
	if err != nil {
		return Cluster{}, err
	}
	authority := pki.KeyPair{Certificate: files[authorityFileName], Key: files[authorityKeyFileName]}
	constrained, err := pki.ConstrainAuthority(authority, listHosts(slices.Concat(l.Shards...)...)...)
	if err == nil {
		err = configfile.WriteFile(filepath.Join(directory, browserAuthorityFileName), constrained)
	}
	if err != nil {
		return Cluster{}, err
	}
	config := client.Config{Authority: string(files[authorityFileName])}
	var targets []targetGroup
	for number, nodes := range l.Shards {
		for _, node := range nodes {
			config.URLs = append(config.URLs, l.newConfig(number, node).APIURL())
			labels := map[string]string{"machine": catalog.FindMachine(node.Name), "shard": strconv.Itoa(number)}
			targets = append(targets, targetGroup{[]string{node.API.Address()}, labels})
		}
	}
	saveClient := func(path, tokenFileName string) error {
		config := config
		// Only `fleet confirm` reads the key, and release 2b44958 refuses it.
		if tokenFileName == adminTokenFileName && len(l.Shards) > 1 {
			config.ShardCount = len(l.Shards)
		}
		config.Token = strings.TrimSpace(string(files[tokenFileName]))
		return configfile.Save(path, config)
	}
	cluster := Cluster{
		AdminClientFile: filepath.Join(directory, adminClientFileName), ReadClientFile: filepath.Join(directory, readClientFileName),
		Coordinators: coordinators,
	}
	return cluster, errors.Join(saveClient(cluster.AdminClientFile, adminTokenFileName), saveClient(cluster.ReadClientFile, readTokenFileName),
		configfile.Save(filepath.Join(directory, targetsFileName), targets), configfile.Save(filepath.Join(directory, layoutFileName), l))
}
