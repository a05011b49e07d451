package join

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/rivermark/sketchmon/internal/setup/configfile"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/setup/pki"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// A retired file holds an identity that has ended, until a coordinator has that end. Its
// name continues with a last epoch or retiredRequestKind, and a random part.
const (
	retiredFilePrefix  = "retired-"
	retiredRequestKind = "join"
)

const (
	// joinPriorityTimeout limits how long a request of RetireEpochs waits for the host's join, which may be refused indefinitely.
	joinPriorityTimeout = 10 * time.Second
	joinPollInterval    = 100 * time.Millisecond
)

// UnknownEpoch is the last epoch of a host that cannot date its end. The coordinator's clock then does.
const UnknownEpoch traffic.Epoch = 0

// Retire ends the use of the stored credential, whose summaries up to lastEpoch are delivered.
// The next Join enrolls a new edge, whether or not SendLeaves reaches a coordinator.
func (c Client) Retire(lastEpoch traffic.Epoch) error {
	for _, name := range []string{joinedStartFileName, receiptFileName} {
		_ = deleteFile(filepath.Join(c.Directory, name)) // The next join replaces one that stays.
	}
	return c.retireFile(credentialFileName, fmt.Sprint(int64(lastEpoch)))
}

// RetireRequest is Retire for a host that has not joined. It does nothing unless Begin has stored a request.
func (c Client) RetireRequest() error {
	if err := c.retireFile(requestFileName, retiredRequestKind); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// RetireEpochs stores a request that makes the host missing in epochCount epochs from start, of which each
// weighs as loads. SendLeaves sends it.
func (c Client) RetireEpochs(start Start, epochCount uint32, loads []traffic.EpochLoad) error {
	removed, _ := c.LoadCredential() // Without its ID, the coordinator records every epoch.
	return configfile.Save(c.generateRetiredPath(retiredRequestKind),
		request{Name: generateName(), Token: pki.NewToken(), Start: start, EpochCount: epochCount, RemovedEdgeID: removed.EdgeID, Loads: loads})
}

// waitForJoin returns when no request of Begin or Renew is pending, when ctx ends, or after joinPriorityTimeout.
func (c Client) waitForJoin(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, joinPriorityTimeout)
	defer cancel()
	for {
		if _, err := os.Stat(filepath.Join(c.Directory, requestFileName)); err != nil || !wait.Sleep(ctx, joinPollInterval) {
			return
		}
	}
}

func (c Client) generateRetiredPath(kind string) string {
	return filepath.Join(c.Directory, retiredFilePrefix+kind+"-"+rand.Text()[:8]+".yaml")
}

func (c Client) retireFile(name, kind string) error {
	if err := os.Rename(filepath.Join(c.Directory, name), c.generateRetiredPath(kind)); err != nil {
		return err
	}
	return configfile.SyncDirectory(c.Directory)
}

// SendLeaves sends the leave of each retired file and then deletes it. It retries until
// ctx ends. addresses are dialed besides those in a credential.
func (c Client) SendLeaves(ctx context.Context, addresses []string) error {
	entries, err := os.ReadDir(c.Directory)
	errs := make([]error, len(entries))
	var senders sync.WaitGroup
	for index, entry := range entries {
		path := filepath.Join(c.Directory, entry.Name())
		var lastEpoch traffic.Epoch
		if _, scanErr := fmt.Sscanf(entry.Name(), retiredFilePrefix+"%d", &lastEpoch); scanErr == nil {
			senders.Go(func() { errs[index] = c.sendLeave(ctx, path, lastEpoch, addresses) })
		} else if strings.HasPrefix(entry.Name(), retiredFilePrefix+retiredRequestKind) {
			senders.Go(func() { errs[index] = c.sendEndedRequest(ctx, path) })
		}
	}
	senders.Wait()
	return errors.Join(append(errs, err)...)
}

// sendEndedRequest tells the cluster of a host that carried traffic and shut down before it could join.
func (c Client) sendEndedRequest(ctx context.Context, path string) error {
	var retired request
	if err := configfile.Load(path, &retired); err != nil {
		return err
	}
	if retired.EpochCount > 0 {
		c.waitForJoin(ctx) // The running host needs the token's last count.
	}
	reply, _, err := c.sendRequest(ctx, &retired, true)
	if err != nil {
		return err
	}
	if !reply.GetHasEnded() {
		return fmt.Errorf("a coordinator of an earlier release has enrolled %q without its end", retired.Name)
	}
	if retired.EpochCount > 0 {
		c.Logger.Warn("the undelivered epochs of a removed edge are missing", "name", retired.Name, "removed_edge_id", retired.RemovedEdgeID, "first_epoch", retired.Epoch, "epoch_count", retired.EpochCount)
	} else {
		c.Logger.Info("left without having joined", "name", retired.Name)
	}
	return os.Remove(path)
}

func attachCredential(ctx context.Context, edge credential.Credential) context.Context {
	return metadata.AppendToOutgoingContext(ctx,
		credential.EdgeIDMetadataKey, strconv.FormatUint(uint64(edge.EdgeID), 10), credential.TokenMetadataKey, edge.Token)
}

// FindRemoval makes one call with the stored credential, if there is one. If a coordinator
// replies that its edge has left, was removed or is lost, it returns that statement.
func (c Client) FindRemoval(ctx context.Context) (removal credential.Removal, isRemoved bool) {
	stored, err := c.LoadCredential()
	if err != nil {
		return removal, false
	}
	removal, err = callAll(attachCredential(ctx, stored), c.Dial, c.addLearnedAddresses(stored.Coordinators), stored.Authority, func(ctx context.Context, client ingestpb.IngestClient) (credential.Removal, error) {
		// The call authenticates the edge, and has no other effect.
		stream, err := client.FetchCustomerMap(ctx, &ingestpb.FetchCustomerMapRequest{})
		if err == nil {
			_, err = stream.Recv()
		}
		if stated, isRemoval := credential.ParseRemoval(status.Convert(err).Message()); isRemoval {
			return stated, nil
		}
		return credential.Removal{}, errors.New("the reply is not a removal")
	})
	return removal, err == nil
}

func (c Client) sendLeave(ctx context.Context, path string, lastEpoch traffic.Epoch, addresses []string) error {
	retired, err := credential.Load(path)
	if err != nil {
		return err
	}
	addresses = c.addLearnedAddresses(slices.Concat(addresses, retired.Coordinators))
	ctx = attachCredential(ctx, retired)
	err = c.retry(ctx, "leave", func() error {
		_, err := callAll(ctx, c.Dial, addresses, retired.Authority, func(ctx context.Context, client ingestpb.IngestClient) (struct{}, error) {
			_, err := client.Leave(ctx, &ingestpb.LeaveRequest{LastEpoch: int64(lastEpoch)})
			if status.Code(err) == codes.Unauthenticated {
				err = nil // An earlier copy of the leave, or an operator, has revoked the credential.
			}
			return struct{}{}, err
		})
		return err
	})
	if err != nil {
		return err
	}
	c.Logger.Info("left", "name", retired.Edge, "last_epoch", lastEpoch)
	return os.Remove(path)
}
