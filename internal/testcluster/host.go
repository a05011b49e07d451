package testcluster

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/edge"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/edge/samples"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Host is a machine with known traffic. A production edge counts it, from an input that samples every packet.
// Change its fields only while the edge is stopped.
type Host struct {
	// Index counts the cluster's hosts from 0.
	Index int
	Name  string
	// Config lacks only what Enroll or UseJoinToken sets. Its data directory is on the operating system's file system.
	Config       edge.Config
	CountsEgress bool
	// NamesCustomers makes the input state each packet's customer, as an embedding program can. The edge then never counts an epoch again under a late map.
	NamesCustomers bool
	// Unobserved is as in meter.Recorder.
	Unobserved traffic.FieldSet
	// ClockOffset is the error of the host's wall clock.
	ClockOffset time.Duration
	// clockStep is added to it, in nanoseconds.
	clockStep atomic.Int64

	// The edge's goroutines call the functions below.

	// ListFlows returns the traffic of an epoch that has ended. The default is GenerateFlows with scale 1.
	ListFlows func(traffic.Epoch, traffic.Direction) []Flow
	// EditTotals, unless nil, adds what an input states about an epoch.
	EditTotals func(traffic.Epoch, *meter.Totals)
	// OnSchedule, OnMeasure and OnExit may be nil. They get the settings that the edge gives to an input,
	// those of an epoch that an input has counted whole, and the result of the edge's process.
	OnSchedule func(traffic.Direction, meter.Settings)
	OnMeasure  func(meter.Settings)
	OnExit     func(error)

	cluster  *Cluster
	isCutOff bool
	cancel   context.CancelFunc
	// done is closed when the last process has ended. It is nil before the first.
	done chan struct{}
}

// NewHost returns a host that is neither enrolled nor started. Several hosts may have one name.
func (c *Cluster) NewHost(name string) *Host {
	h := &Host{Index: len(c.hosts), Name: name, cluster: c}
	h.ListFlows = func(epoch traffic.Epoch, direction traffic.Direction) []Flow {
		return GenerateFlows(h.Index, 1, epoch, direction)
	}
	h.Config = edge.Config{
		DataDirectory: filepath.Join(c.directory, h.formatEndpoint()),
		Samples:       samples.Config{Bytes: samples.MinBytes},
		Dial:          c.network.newDialer(h.formatEndpoint()),
		Logger:        c.Logger.With("host", name),
		Now:           h.ReadClock,
	}
	c.hosts = append(c.hosts, h)
	return h
}

func (h *Host) formatEndpoint() string { return fmt.Sprint("host", h.Index) }

// ReadClock reads the host's wall clock.
func (h *Host) ReadClock() time.Time {
	return time.Now().Add(h.ClockOffset + time.Duration(h.clockStep.Load()))
}

// SetClockOffset steps the host's wall clock to the true time plus offset, also while its edge runs.
func (h *Host) SetClockOffset(offset time.Duration) { h.clockStep.Store(int64(offset - h.ClockOffset)) }

// Enroll runs "fleet add" with the host's name and the other fields of request, and installs the credential.
// A later call reuses the host's credential, also one from a join, as the repetition of a lost enrollment does.
func (h *Host) Enroll(request api.NewEdge) error {
	request.Name = h.Name
	if joined, err := os.ReadFile(h.formatJoinedCredentialPath()); err == nil {
		testkit.RequireNoError(h.cluster.t, os.WriteFile(h.formatCredentialPath(), joined, 0o600))
	}
	if _, err := h.cluster.Admin().Enroll(h.cluster.t.Context(), []api.NewEdge{request}, h.Config.DataDirectory); err != nil {
		return err
	}
	return h.installCredential()
}

// Rotate runs "fleet rotate", and installs the new credential for the next Start.
func (h *Host) Rotate() error {
	if _, err := h.cluster.Admin().RotateCredentials(h.cluster.t.Context(), []string{h.Name}, h.Config.DataDirectory); err != nil {
		return err
	}
	return h.installCredential()
}

func (h *Host) formatCredentialPath() string {
	return client.CredentialPath(h.Config.DataDirectory, h.Name)
}

func (h *Host) formatJoinedCredentialPath() string {
	return filepath.Join(h.Config.DataDirectory, "credential.yaml")
}

func (h *Host) installCredential() (err error) {
	if h.Config.Join == nil {
		h.Config.Credential, err = credential.Load(h.formatCredentialPath())
	}
	return err
}

// ReadID returns the ID in the host's credential, or 0 if it has none.
func (h *Host) ReadID() traffic.EdgeID {
	if h.Config.Join == nil {
		return h.Config.Credential.EdgeID
	}
	joined, _ := credential.Load(h.formatJoinedCredentialPath()) // The file is absent until the join.
	return joined.EdgeID
}

// CreateJoinToken runs "fleet token create", for UseJoinToken.
func (c *Cluster) CreateJoinToken(name, region string, lifetime time.Duration) error {
	limits := api.JoinTokenLimits{Name: name, Region: region, MaxJoinCount: 1000, ExpiresAt: time.Now().Add(lifetime)}
	testkit.RequireNoError(c.t, os.RemoveAll(c.formatTokenPath(name)))
	_, err := c.Admin().CreateJoinToken(c.t.Context(), limits, c.formatTokenPath(name))
	return err
}

func (c *Cluster) formatTokenPath(name string) string {
	return filepath.Join(c.directory, name+".token")
}

// UseJoinToken gives the host the named token. The first call sets Config.Join, and later ones may come while the edge runs.
func (h *Host) UseJoinToken(name string) {
	if h.Config.Join == nil {
		h.Config.Join = &edge.JoinConfig{TokenFile: h.Config.DataDirectory + ".installed", Name: h.Name, HasNoEarlierTraffic: true}
	}
	token, err := os.ReadFile(h.cluster.formatTokenPath(name))
	testkit.RequireNoError(h.cluster.t, err)
	testkit.RequireNoError(h.cluster.t, os.WriteFile(h.Config.Join.TokenFile, token, 0o600))
}

// IsRunning reports whether the process of Start or StartLeave has yet to end.
func (h *Host) IsRunning() bool {
	select {
	case <-h.done:
		return false
	default:
		return h.done != nil
	}
}

// Start runs the edge in the background.
func (h *Host) Start() {
	ingress := h.newInput(traffic.Ingress)
	h.startProcess(func(ctx context.Context, config edge.Config) error {
		if h.CountsEgress {
			config.EgressInput = h.newInput(traffic.Egress)
		}
		return edge.Run(ctx, config, ingress)
	})
}

// StartLeave runs edge.Leave in the background, for a host whose edge is stopped.
func (h *Host) StartLeave() { h.startProcess(edge.Leave) }

func (h *Host) startProcess(run func(context.Context, edge.Config) error) {
	ctx, cancel := context.WithCancel(context.Background())
	config, done := h.Config, make(chan struct{})
	h.cancel, h.done = cancel, done
	go func() {
		defer close(done)
		if err := run(ctx, config); h.OnExit != nil {
			h.OnExit(err)
		}
	}()
}

// Interrupt asks a running edge to stop, as SIGTERM does. It then leaves if Config.Join.ShouldLeave says so.
func (h *Host) Interrupt() {
	if h.cancel != nil {
		h.cancel()
	}
}

// WaitForExit returns once the host has no process.
func (h *Host) WaitForExit() {
	if h.done != nil {
		<-h.done
	}
}

// Stop is Interrupt and WaitForExit. It does not end the host's traffic.
func (h *Host) Stop() {
	h.Interrupt()
	h.WaitForExit()
}

// SetCutOff blocks or heals the routes from the host to every coordinator.
func (h *Host) SetCutOff(isCutOff bool) {
	h.isCutOff = isCutOff
	for _, target := range h.cluster.ListNodes() {
		h.SetRouteBlocked(target, isCutOff)
	}
}

// IsCutOff returns what SetCutOff has last set.
func (h *Host) IsCutOff() bool { return h.isCutOff }

// SetRouteBlocked blocks or heals the route from the host to target.
func (h *Host) SetRouteBlocked(target *Node, isBlocked bool) {
	h.cluster.network.setBlocked(route{h.formatEndpoint(), target.Config.Ingest.Address()}, isBlocked)
}
