package testcluster

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/setup/configfile"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/setup/provision"
	"github.com/rivermark/sketchmon/internal/testkit"
)

// Authority is the secrets of a further "init" with the cluster's machines.
type Authority struct {
	files        provision.Cluster
	clientConfig client.Config
}

// CreateAuthority runs "init" into a new directory, and makes every host and relay trust it too. It restarts those that run.
func (c *Cluster) CreateAuthority() (created Authority) {
	options := c.options
	options.ShardCount = len(c.Shards)
	described := c.describeProvision(options)
	described.Directory = filepath.Join(c.t.TempDir(), "cluster")
	var err error
	created.files, err = provision.Create(described)
	testkit.RequireNoError(c.t, err)
	testkit.RequireNoError(c.t, configfile.Load(created.files.AdminClientFile, &created.clientConfig))
	for _, h := range c.hosts {
		isRunning := h.IsRunning()
		h.Stop()
		if h.trustAuthority(created.clientConfig.Authority); isRunning {
			h.Start()
		}
	}
	for _, r := range c.relays {
		isRunning := r.IsRunning()
		r.Stop()
		if r.Config.Credential.Authority += created.clientConfig.Authority; isRunning {
			r.Start()
		}
	}
	return created
}

func (h *Host) trustAuthority(certificate string) {
	if h.Config.Join == nil {
		h.Config.Credential.Authority += certificate
		return
	}
	t := h.cluster.t
	token, err := credential.LoadJoinToken(h.Config.Join.TokenFile)
	testkit.RequireNoError(t, err)
	token.Authority += certificate
	testkit.RequireNoError(t, token.Save(h.Config.Join.TokenFile))
	if joined, err := credential.Load(h.formatJoinedCredentialPath()); !errors.Is(err, fs.ErrNotExist) {
		testkit.RequireNoError(t, err)
		joined.Authority += certificate
		testkit.RequireNoError(t, joined.Save(h.formatJoinedCredentialPath()))
	}
}

// InstallAuthority stops every coordinator, and gives it and the clients the secrets of authority.
func (c *Cluster) InstallAuthority(authority Authority) {
	c.clientConfig = authority.clientConfig
	for index, n := range c.ListNodes() {
		n.Stop()
		issued, err := coordinator.LoadConfig(authority.files.Coordinators[index].ConfigFile)
		if err != nil || issued.Peer != n.Config.Peer {
			c.t.Fatalf("the new configuration of %s has the peer address %v: %v", n.Config.Name, issued.Peer, err)
		}
		n.Config.AuthorityFile, n.Config.CertificateFile, n.Config.KeyFile = issued.AuthorityFile, issued.CertificateFile, issued.KeyFile
		n.Config.ReadTokenFile, n.Config.AdminTokenFile = issued.ReadTokenFile, issued.AdminTokenFile
		n.Client = n.NewClient(c.clientConfig.Token)
	}
}
