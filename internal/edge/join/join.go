// Package join enrolls an edge with a join token, and retires it when its host stops. It keeps
// each step in the edge's data directory before it asks a coordinator, so that the next
// process repeats an interrupted step. docs/internals/formats/spool.md lists the files.
package join

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rivermark/sketchmon/internal/edge/uplink"
	"github.com/rivermark/sketchmon/internal/setup/configfile"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/setup/pki"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

const (
	requestFileName    = "join.yaml"
	credentialFileName = "credential.yaml"
	// joinedStartFileName holds the Start of the request that has led to the credential.
	joinedStartFileName = "joined.yaml"
	// receiptFileName holds the receipt in the reply to that request.
	receiptFileName = "receipt"
)

// Client joins and leaves for one edge. The caller holds the lock of Directory.
type Client struct {
	// Directory is the edge's data directory.
	Directory string
	// RuntimeDirectory, unless empty, is in memory, and holds a copy of the first start of this boot.
	RuntimeDirectory string
	// TokenFile may be absent while the edge has a credential.
	TokenFile string
	// ReadUptime is ReadHostUptime, or nil for this process's monotonic clock.
	ReadUptime func() Uptime
	// ReadConfiguration, unless nil, returns the configuration that an edge has stored in Directory, or nil.
	ReadConfiguration func() *ingestpb.Configuration
	Dial              uplink.DialFunc
	Logger            *slog.Logger

	// dataDirectory is set in a result of Stage, whose Directory is another.
	dataDirectory string
}

// addLearnedAddresses returns addresses, which are from a file and may all have been replaced, together with the learned ones.
func (c Client) addLearnedAddresses(addresses []string) []string {
	if c.ReadConfiguration != nil {
		addresses = slices.Concat(addresses, c.ReadConfiguration().GetCoordinatorAddresses())
	}
	return slices.Compact(slices.Sorted(slices.Values(addresses)))
}

// request is the content of requestFileName: an enrollment that a coordinator may or may not have.
type request struct {
	Name  string `yaml:"edge"`
	Token string `yaml:"token"`
	Start `yaml:",inline"`
	// EpochCount, RemovedEdgeID and Loads are set only by RetireEpochs.
	EpochCount    uint32              `yaml:"epoch_count,omitempty"`
	RemovedEdgeID traffic.EdgeID      `yaml:"removed_edge_id,omitempty"`
	Loads         []traffic.EpochLoad `yaml:"loads,omitempty"`
	// lost and receipt are set only by RepeatJoin.
	lost    credential.Credential
	receipt []byte
}

// LoadCredential returns the credential that Join has stored, or an error that wraps fs.ErrNotExist.
func (c Client) LoadCredential() (credential.Credential, error) {
	path := filepath.Join(c.Directory, credentialFileName)
	if _, err := os.Stat(path); err != nil {
		return credential.Credential{}, err
	}
	return credential.Load(path)
}

// Begin stores the request that Join sends, unless the edge has a credential. An empty name selects
// the host name with a random suffix. If no earlier process has tried to start this edge, it
// returns the epoch from which the edge is enrolled: currentEpoch, or that of RecordStart.
func (c Client) Begin(name string, currentEpoch traffic.Epoch) (firstEpoch traffic.Epoch, isFirstAttempt bool, _ error) {
	if _, err := c.LoadCredential(); !errors.Is(err, fs.ErrNotExist) {
		return 0, false, err
	}
	path := filepath.Join(c.Directory, requestFileName)
	var pending request
	err := configfile.Load(path, &pending)
	if errors.Is(err, fs.ErrNotExist) {
		start, exists := c.loadStart()
		if !exists {
			start = recordedStart{Start{currentEpoch, c.readUptime()}, processID}
		}
		pending = request{Name: cmp.Or(name, generateName()), Token: pki.NewToken(), Start: start.Start}
		return start.Epoch, start.ProcessID == processID, configfile.Save(path, pending)
	}
	if err == nil && name != "" && name != pending.Name {
		// The first name was probably refused. If not, that edge stays missing.
		pending.Name = name
		err = configfile.Save(path, pending)
	}
	return 0, false, err
}

// Renew is Begin for a host whose edge was removed. It deletes that edge's credential, and dates the new edge from start.
func (c Client) Renew(name string, start Start) error {
	if err := c.StoreRequest(name, start); err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(filepath.Join(c.Directory, credentialFileName)), configfile.SyncDirectory(c.Directory))
}

// StoreRequest stores the request that Join sends once the edge has no credential.
func (c Client) StoreRequest(name string, start Start) error {
	return configfile.Save(filepath.Join(c.Directory, requestFileName), request{Name: cmp.Or(name, generateName()), Token: pki.NewToken(), Start: start})
}

// MayHaveIdentity is false if the data directory has neither a credential nor a request, or if this user cannot open it.
func (c Client) MayHaveIdentity() bool {
	return slices.ContainsFunc([]string{credentialFileName, requestFileName}, func(name string) bool {
		_, err := os.Stat(filepath.Join(c.Directory, name))
		return !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.ENOTDIR)
	})
}

// SendWithoutCredential makes one attempt to have the cluster expect, from start, a host that cannot store
// a request. A later Join of the same boot ends that. The result is the coordinators' refusal if it succeeds.
func (c Client) SendWithoutCredential(ctx context.Context, name string, start Start) error {
	host, _ := os.Hostname() // The cluster also records a host without a name.
	ctx, cancel := context.WithCancel(ctx)
	cancel() // sendRequest still makes one call.
	_, _, err := c.sendRequest(ctx, &request{Name: cmp.Or(name, host), Start: start}, false)
	return err
}

// AwaitRecord returns once a later process can date the host from start without RuntimeDirectory: when Directory has
// that start or an identity, or a coordinator has answered SendWithoutCredential. It also returns when ctx ends, or without a usable token file.
func (c Client) AwaitRecord(ctx context.Context, name string, start Start) {
	c.RuntimeDirectory = ""
	waitLog := rate.Sometimes{Interval: time.Minute}
	for delay := minRetryDelay; !c.MayHaveIdentity(); delay = min(2*delay, maxRetryDelay) {
		if _, err := credential.LoadJoinToken(c.TokenFile); err != nil {
			return
		}
		saveErr := c.saveStart(recordedStart{Start: start})
		if saveErr == nil {
			return
		}
		err := c.SendWithoutCredential(ctx, name, start)
		if err == nil || hasRefusal(err) {
			return
		}
		waitLog.Do(func() {
			c.Logger.Error("the edge cannot start, and exits once its data directory or a coordinator has recorded that", "disk_error", saveErr, "error", err)
		})
		if !wait.Sleep(ctx, delay) {
			return
		}
	}
}

// hasRefusal reports whether err has a coordinator's decision on a join.
func hasRefusal(err error) bool {
	if joined, isJoined := err.(interface{ Unwrap() []error }); isJoined {
		return slices.ContainsFunc(joined.Unwrap(), hasRefusal)
	}
	return status.Code(err) == codes.PermissionDenied || status.Code(err) == codes.InvalidArgument
}

// Join returns the stored credential. Without one it sends the request of Begin, and retries until ctx ends.
func (c Client) Join(ctx context.Context) (credential.Credential, error) {
	path := filepath.Join(c.Directory, requestFileName)
	stored, err := c.LoadCredential()
	if errors.Is(err, fs.ErrNotExist) {
		stored, err = c.enroll(ctx, path)
	}
	if err != nil {
		return stored, err
	}
	return stored, deleteFile(path)
}

// generateName returns a name that no earlier host with the same host name has.
func generateName() string {
	host, _ := os.Hostname() // The suffix alone is a valid name.
	return strings.TrimLeft(host+"-"+strings.ToLower(rand.Text()[:8]), "-")
}

func (c Client) enroll(ctx context.Context, requestPath string) (credential.Credential, error) {
	var pending request
	if err := configfile.Load(requestPath, &pending); err != nil {
		return credential.Credential{}, err
	}
	reply, token, err := c.sendRequest(ctx, &pending, false)
	if err != nil {
		return credential.Credential{}, err
	}
	return c.saveCredential(pending, reply, token)
}

// RepeatJoin enrolls the edge of lost again from start, after a recovery has lost its join. It retries until ctx ends.
// The edge retains its ID, and so can deliver its spool, unless the result has another, which then is stored.
func (c Client) RepeatJoin(ctx context.Context, lost credential.Credential, start Start) (credential.Credential, error) {
	// The age dates the join of a host with a wrong clock, and one from the start of lost.FirstEpoch could date it an epoch earlier.
	var exact Start
	if configfile.Load(filepath.Join(c.Directory, joinedStartFileName), &exact) == nil && exact.Epoch == lost.FirstEpoch && exact.BootID == start.BootID {
		start = exact
	}
	pending := request{Name: lost.Edge, Token: lost.Token, Start: start, lost: lost}
	pending.receipt, _ = os.ReadFile(filepath.Join(c.Directory, receiptFileName)) // Without it, the join needs a usable token.
	reply, token, err := c.sendRequest(ctx, &pending, false)
	if reply == nil || traffic.EdgeID(reply.GetEdgeId()) == lost.EdgeID {
		c.saveReceipt(reply)
		return lost, err
	}
	return c.saveCredential(pending, reply, token)
}

// saveReceipt only logs a failure, since the edge can count without a receipt.
func (c Client) saveReceipt(reply *ingestpb.JoinResponse) {
	if len(reply.GetReceipt()) == 0 {
		return
	}
	if err := configfile.WriteFile(filepath.Join(c.Directory, receiptFileName), reply.GetReceipt()); err != nil {
		c.Logger.Error("store the receipt of the join", "error", err)
	}
}

func (c Client) saveCredential(pending request, reply *ingestpb.JoinResponse, token credential.JoinToken) (credential.Credential, error) {
	c.Logger.Info("joined", "name", pending.Name, "edge_id", reply.GetEdgeId(), "region", reply.GetRegion())
	_ = configfile.Save(filepath.Join(c.Directory, joinedStartFileName), pending.Start) // Without it, RepeatJoin may date the host early.
	c.saveReceipt(reply)
	err := credential.Credential{
		Edge:         pending.Name,
		EdgeID:       traffic.EdgeID(reply.GetEdgeId()),
		Region:       reply.GetRegion(),
		Token:        pending.Token,
		Coordinators: reply.GetCoordinatorAddresses(),
		Authority:    token.Authority,
		FirstEpoch:   pending.Epoch,
		ClusterID:    token.ClusterID,
	}.Save(filepath.Join(c.Directory, credentialFileName))
	if err != nil {
		return credential.Credential{}, err
	}
	return c.LoadCredential()
}

// sendRequest retries until a coordinator accepts pending or ctx ends. It returns the token that it used last.
// It replaces the Token of pending if an earlier call has enrolled an edge that was then removed. For RepeatJoin, the reply is then nil.
func (c Client) sendRequest(ctx context.Context, pending *request, hasEnded bool) (reply *ingestpb.JoinResponse, token credential.JoinToken, err error) {
	if token, err = credential.LoadJoinToken(c.TokenFile); err != nil {
		return nil, token, err
	}
	// The first call outlasts ctx, so that a host that stops at once is known too.
	callContext := context.WithoutCancel(ctx)
	err = c.retry(ctx, "join", func() (err error) {
		// An operator may replace a token that is refused.
		if reloaded, err := credential.LoadJoinToken(c.TokenFile); err == nil {
			token = reloaded
		}
		age, isAgeExact := pending.computeAge(c.readUptime())
		message := &ingestpb.JoinRequest{
			JoinToken:       token.Token,
			Name:            pending.Name,
			FirstEpoch:      int64(pending.Epoch),
			AgeMilliseconds: age.Milliseconds(),
			IsAgeExact:      isAgeExact,
			HasEnded:        hasEnded,
			EpochCount:      pending.EpochCount,
			RemovedEdgeId:   uint32(pending.RemovedEdgeID),
			LostEdgeId:      uint32(pending.lost.EdgeID),
			Receipt:         pending.receipt,
		}
		for _, load := range pending.Loads {
			message.Loads = append(message.Loads, &ingestpb.EpochLoad{IsEgress: load.Direction == traffic.Egress, PacketCount: load.PacketCount, ByteCount: load.ByteCount})
		}
		// A request for past epochs must not end the record of this boot's failed starts.
		if pending.EpochCount == 0 {
			message.HostId = c.computeHostID()
		}
		if pending.Token != "" {
			message.TokenHash = pki.HashToken(pending.Token)
		}
		var isRemoved atomic.Bool
		reply, err = callAll(callContext, c.Dial, c.addLearnedAddresses(token.Coordinators), token.Authority, func(ctx context.Context, client ingestpb.IngestClient) (*ingestpb.JoinResponse, error) {
			reply, err := client.Join(ctx, message)
			if _, isRemoval := credential.ParseRemoval(status.Convert(err).Message()); isRemoval {
				isRemoved.Store(true)
			}
			return reply, err
		})
		callContext = ctx
		if err != nil && isRemoved.Load() && !hasEnded {
			if pending.lost.EdgeID != 0 {
				return nil // An outdated coordinator has reported the loss. The others report the removal, with its date.
			}
			renewed := request{Name: pending.Name, Token: pki.NewToken(), Start: pending.Start}
			if err := configfile.Save(filepath.Join(c.Directory, requestFileName), renewed); err != nil {
				return err
			}
			*pending = renewed
		}
		return err
	})
	return reply, token, err
}
