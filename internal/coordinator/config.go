package coordinator

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/connlimit"
	"github.com/rivermark/sketchmon/internal/coordinator/control/backups"
	"github.com/rivermark/sketchmon/internal/coordinator/member"
	"github.com/rivermark/sketchmon/internal/coordinator/peer"
	"github.com/rivermark/sketchmon/internal/coordinator/replica"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/history"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/setup/configfile"
	"github.com/rivermark/sketchmon/internal/setup/pki"
	"github.com/rivermark/sketchmon/internal/stats/geo"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Defaults of Config.
const (
	DefaultRetention  = member.DefaultRetention
	DefaultCacheBytes = 512 << 20
)

// Config is a coordinator's YAML file. Relative paths are relative to that file.
type Config struct {
	// DefaultsFile is the file of another coordinator in the same directory. It supplies the keys that this file lacks.
	DefaultsFile string `yaml:"defaults_file,omitempty"`
	// Name identifies the coordinator in status and logs. It is unique in the cluster.
	Name string `yaml:"name"`
	// Shard is the number of the coordinator's shard. The first shard is 0.
	Shard         int    `yaml:"shard"`
	DataDirectory string `yaml:"data_directory"`
	// NoRegions, on any of a shard's coordinators, keeps new and moved regions off that shard.
	NoRegions bool `yaml:"no_regions,omitempty"`
	// Layer is the same on all of a shard's coordinators, and is fixed at the shard's creation. Only its MaxDelay can rise.
	Layer catalog.Layer `yaml:",inline"`

	// Backups schedules backups of the shard from this coordinator.
	Backups backups.Config `yaml:"backups,omitempty"`

	// Ingest serves edges over TLS.
	Ingest Listener `yaml:"ingest"`
	// Peer serves other coordinators over mutual TLS.
	Peer Listener `yaml:"peer"`
	// API serves HTTP, over TLS unless it listens on loopback.
	API Listener `yaml:"api"`

	// Peers lists the peer addresses of the shard's coordinators. A coordinator
	// with an empty data directory joins the shard through them.
	Peers []string `yaml:"peers"`
	// FirstShardPeers lists the peer addresses of shard 0. Every other shard needs
	// them to register and to copy the catalog.
	FirstShardPeers []string `yaml:"first_shard_peers,omitempty"`
	// AddressOverrides maps another coordinator's advertised peer address to the one
	// that this coordinator dials instead, such as a proxy's.
	AddressOverrides map[string]string `yaml:"address_overrides,omitempty"`

	AuthorityFile   string `yaml:"authority_file,omitempty"`
	CertificateFile string `yaml:"certificate_file,omitempty"`
	KeyFile         string `yaml:"key_file,omitempty"`
	ReadTokenFile   string `yaml:"read_token_file,omitempty"`
	AdminTokenFile  string `yaml:"admin_token_file,omitempty"`
	// AnonymousReads serves reads without a token. It requires a loopback API listener.
	AnonymousReads bool        `yaml:"anonymous_reads,omitempty"`
	Proxy          ProxyConfig `yaml:"authenticating_proxy,omitempty"`

	// Databases give src_asn and src_country. Every coordinator needs the same files.
	Databases geo.Files `yaml:",inline"`

	// Retention is how long per-edge summaries are stored. The shard uses its members' longest. Zero
	// keeps the last value of a coordinator of this name, and otherwise selects FallbackRetention.
	Retention time.Duration `yaml:"retention,omitempty"`
	// FallbackRetention applies while no coordinator of this name has published a Retention. Zero selects DefaultRetention.
	FallbackRetention time.Duration `yaml:"fallback_retention,omitempty"`
	// ReportRetentionDays is how long customers and totals are stored by five minutes. It
	// applies as Retention does, with the default history.DefaultReportRetention.
	ReportRetentionDays int `yaml:"report_retention_days,omitempty"`
	// HistoryBytes limits the disk space of history and sample rows. Zero selects a share of the disk.
	HistoryBytes int64 `yaml:"history_bytes,omitempty"`
	// CacheBytes limits the memory of merged epochs. Zero selects DefaultCacheBytes.
	CacheBytes int64 `yaml:"cache_bytes,omitempty"`
}

const day = 24 * time.Hour

func (c *Config) describeRetention() member.Retention {
	return member.Retention{Summaries: c.Retention, Reports: time.Duration(c.ReportRetentionDays) * day, Fallback: c.FallbackRetention}
}

// Listener is a TCP endpoint.
type Listener struct {
	// Listen is the host:port to bind.
	Listen string `yaml:"listen"`
	// Advertise is the host:port that clients dial. Empty selects Listen.
	Advertise string `yaml:"advertise,omitempty"`
}

// Address returns the host:port that clients dial.
func (l Listener) Address() string {
	if l.Advertise != "" {
		return l.Advertise
	}
	return l.Listen
}

// IsLoopback reports whether the listener accepts connections from this host only.
func (l Listener) IsLoopback() bool { return api.IsLoopbackHost(l.Listen) }

func (l Listener) validate(name string) error {
	if _, _, err := net.SplitHostPort(l.Listen); err != nil {
		return fmt.Errorf("%s.listen %q is not host:port", name, l.Listen)
	}
	host, _, err := net.SplitHostPort(l.Address())
	if err != nil {
		return fmt.Errorf("%s.advertise %q is not host:port", name, l.Advertise)
	}
	if address, err := netip.ParseAddr(host); host == "" || err == nil && address.IsUnspecified() {
		return fmt.Errorf("%s.advertise must name a host that clients can dial, not %q", name, l.Address())
	}
	return nil
}

// APIURL returns the base URL of the coordinator's HTTP API.
func (c Config) APIURL() string {
	if c.API.IsLoopback() {
		return "http://" + c.API.Address()
	}
	return "https://" + c.API.Address()
}

// pathsByKey returns the path fields by YAML key.
func (c *Config) pathsByKey() map[string]*string {
	return map[string]*string{
		"data_directory":   &c.DataDirectory,
		"authority_file":   &c.AuthorityFile,
		"certificate_file": &c.CertificateFile,
		"key_file":         &c.KeyFile,
		"read_token_file":  &c.ReadTokenFile,
		"admin_token_file": &c.AdminTokenFile,
	}
}

// LoadConfig reads and validates the file at path.
func LoadConfig(path string) (Config, error) {
	type uncheckedConfig Config // It has no Validate method.
	var own uncheckedConfig
	var config Config
	if err := configfile.Load(path, &own); err != nil {
		return config, err
	}
	if name := own.DefaultsFile; name != "" {
		if name != filepath.Base(name) {
			return config, fmt.Errorf("%s: defaults_file %q is not the name of a file in the same directory", path, name)
		}
		if err := configfile.Load(filepath.Join(filepath.Dir(path), name), &config); err != nil {
			return config, fmt.Errorf("%s: defaults_file: %w", path, err)
		}
		// What identifies a coordinator is never inherited.
		config.Name, config.Shard, config.NoRegions, config.DataDirectory, config.Peers = "", 0, false, "", nil
		config.Ingest, config.Peer, config.API, config.Layer = Listener{}, Listener{}, Listener{}, catalog.Layer{}
	}
	if err := configfile.Load(path, &config); err != nil {
		return config, err
	}
	configfile.ResolvePaths(path, slices.Collect(maps.Values(config.pathsByKey()))...)
	configfile.ResolvePaths(path, &config.Databases.ASNFile, &config.Databases.CountryFile, &config.Proxy.SecretFile, &config.Backups.Directory, &config.Backups.CredentialsFile)
	return config, nil
}

// shardKey is the key of Config.Shard in replica.Member.Metadata. What a store accepts depends on that number.
const shardKey = "shard"

// ReplicaMember describes the coordinator to its Raft group.
func (c Config) ReplicaMember() replica.Member {
	return replica.Member{Name: c.Name, Address: c.Peer.Address(), Metadata: c.describeRetention().AddToMetadata(map[string]string{
		backups.IntervalKey:      c.Backups.FormatInterval(),
		shardKey:                 strconv.Itoa(c.Shard),
		member.NoRegionsKey:      strconv.FormatBool(c.NoRegions),
		member.LayerKey:          c.Layer.Name.String(),
		member.MaxDelayKey:       c.Layer.MaxDelay.String(),
		member.IngestAddressKey:  c.Ingest.Address(),
		member.FeatureVersionKey: strconv.Itoa(catalog.FeatureVersion),
	})}
}

// LoadReplicaConfig reads the coordinator's certificates, and returns the configuration of its replica.
func (c Config) LoadReplicaConfig() (replica.Config, error) {
	secrets, err := c.loadSecrets()
	if err != nil {
		return replica.Config{}, err
	}
	return c.newReplicaConfig(secrets), nil
}

func (c Config) newReplicaConfig(secrets *secrets) replica.Config {
	return replica.Config{
		Directory:        c.DataDirectory,
		MaxOpenFileCount: connlimit.ReadFileBudget().CountDatabaseFiles(),
		Self:             c.ReplicaMember(),
		SharedKeys:       []string{shardKey, member.LayerKey},
		Seeds:            c.Peers,
		AddressOverrides: c.AddressOverrides,
		AuthorityDigest:  xxhash.Sum64(bytes.TrimSpace(secrets.authority)),
		RankCommand:      store.RankCommand,
		DialOptions:      []grpc.DialOption{grpc.WithTransportCredentials(secrets.peerCredentials)},
	}
}

// secrets holds the contents of the files that a Config names.
type secrets struct {
	authority         []byte
	serverTLS         *tls.Config
	peerCredentials   credentials.TransportCredentials
	signer            pki.Signer
	certificateExpiry time.Time
	// readToken, adminToken and proxySecrets have one in each line.
	readToken, adminToken, proxySecrets string
}

func (c Config) loadSecrets() (*secrets, error) {
	var errs []error
	readFile := func(path string) []byte {
		data, err := os.ReadFile(path)
		if err == nil && len(bytes.TrimSpace(data)) == 0 {
			err = fmt.Errorf("%s is empty", path)
		}
		errs = append(errs, err)
		return data
	}
	loaded := &secrets{
		authority:  readFile(c.AuthorityFile),
		readToken:  string(bytes.TrimSpace(readFile(c.ReadTokenFile))),
		adminToken: string(bytes.TrimSpace(readFile(c.AdminTokenFile))),
	}
	if c.Proxy.SecretFile != "" {
		loaded.proxySecrets = string(readFile(c.Proxy.SecretFile))
	}
	identity := pki.KeyPair{Certificate: readFile(c.CertificateFile), Key: readFile(c.KeyFile)}
	if err := errors.Join(errs...); err != nil {
		return nil, err
	}
	peerTLS, err := pki.NewPeerConfig(loaded.authority, identity)
	if err != nil {
		return nil, err
	}
	loaded.peerCredentials, loaded.signer = peer.BatchRecords(credentials.NewTLS(peerTLS)), pki.NewSigner(peerTLS)
	if loaded.certificateExpiry, err = pki.FindExpiry(identity); err != nil {
		return nil, err
	}
	loaded.serverTLS, err = pki.NewServerConfig(identity)
	return loaded, err
}

// Validate names every value that is missing or out of range.
func (c Config) Validate() error {
	errs := []error{c.Ingest.validate("ingest"), c.Peer.validate("peer"), c.API.validate("api"), c.Proxy.validate(), c.Backups.Validate(), c.Layer.Validate(c.Shard)}
	reject := func(isInvalid bool, format string, arguments ...any) {
		if isInvalid {
			errs = append(errs, fmt.Errorf(format, arguments...))
		}
	}
	reject(c.Name == "", "name is empty")
	for key, path := range c.pathsByKey() {
		reject(*path == "", "%s is empty", key)
	}
	reject(c.Shard < 0, "shard %d is negative", c.Shard)
	reject(len(c.Peers) == 0, "peers is empty")
	reject(c.Shard > 0 && len(c.FirstShardPeers) == 0, "first_shard_peers is empty, and shard %d needs it", c.Shard)
	reject(c.AnonymousReads && !c.API.IsLoopback(), "anonymous_reads needs a loopback api.listen, not %q", c.API.Listen)
	const minReportDays, maxReportDays = int(history.MinReportRetention / day), int(history.MaxReportRetention / day)
	reject(c.ReportRetentionDays != 0 && (c.ReportRetentionDays < minReportDays || c.ReportRetentionDays > maxReportDays),
		"report_retention_days %d is outside [%d, %d]", c.ReportRetentionDays, minReportDays, maxReportDays)
	const minRetention = 3 * traffic.EpochDuration
	reject(c.Retention != 0 && c.Retention < minRetention, "retention %s is less than %s", c.Retention, minRetention)
	reject(c.FallbackRetention != 0 && c.FallbackRetention < minRetention, "fallback_retention %s is less than %s", c.FallbackRetention, minRetention)
	reject(c.HistoryBytes != 0 && c.HistoryBytes < member.MinHistoryBytes, "history_bytes %d is less than %d", c.HistoryBytes, member.MinHistoryBytes)
	reject(c.CacheBytes < 0, "cache_bytes %d is negative", c.CacheBytes)
	return errors.Join(errs...)
}
