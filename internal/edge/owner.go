package edge

import (
	"cmp"
	"encoding/binary"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/rivermark/sketchmon/internal/edge/spool"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// A summary names its edge only by an ID, and every cluster numbers its edges from 1. The file
// ownerFileName therefore states which cluster the pending summaries of a data directory are for.
const ownerFileName = "owner"

// digestSize is that of one element of the result of encodeOwner.
const digestSize = 8

// encodeOwner returns the digests of the token of owner and of each certificate of its authority. Two credentials of
// one cluster share a digest: a rotation keeps the certificates, and a replacement of the authority keeps the token.
func encodeOwner(owner credential.Credential) []byte {
	digests := binary.LittleEndian.AppendUint64(nil, xxhash.Sum64String(owner.Token))
	for block, rest := pem.Decode([]byte(owner.Authority)); block != nil; block, rest = pem.Decode(rest) {
		digests = binary.LittleEndian.AppendUint64(digests, xxhash.Sum64(block.Bytes))
	}
	return digests
}

func hasCommonDigest(first, second []byte) bool {
	for digest := range slices.Chunk(first, digestSize) {
		for other := range slices.Chunk(second, digestSize) {
			if slices.Equal(digest, other) {
				return true
			}
		}
	}
	return false
}

// ownerCheck decides by the cluster's hash secret, if ownerFileName is absent or damaged. It is safe for concurrent use.
type ownerCheck struct {
	// storedSecret is that of the configuration which the data directory had at the start, or 0.
	storedSecret uint64

	mutex sync.Mutex
	// clusterSecret is that of the leader's configuration, or 0.
	clusterSecret uint64
	// doubtfulCount is the number of pending summaries from earlier runs, while it is unknown whose they are.
	doubtfulCount int
}

// ownedSpool lists no summary while some may be for another cluster.
type ownedSpool struct {
	*spool.Spool
	owner *ownerCheck
}

// ListSendableEpochs implements uplink.Spool.
func (s ownedSpool) ListSendableEpochs() []traffic.Epoch {
	epochs := s.Spool.ListSendableEpochs() // A spool that is attached meanwhile was claimed before.
	s.owner.mutex.Lock()
	defer s.owner.mutex.Unlock()
	if s.owner.doubtfulCount > 0 {
		return nil
	}
	return epochs
}

// findHashSecret returns the number that a cluster draws at its creation, or 0 if configuration has no schema.
func findHashSecret(configuration *ingestpb.Configuration) uint64 {
	if schemas := configuration.GetSchemas(); len(schemas) > 0 {
		return schemas[0].GetHashSecret()
	}
	return 0
}

// claimDirectory records the edge as the owner of the data directory. It fails if the pending
// summaries of opened, its spool, are for another cluster. If only a leader can tell, that follows in confirmOwner.
func (e *edge) claimDirectory(opened *spool.Spool) error {
	pendingCount := len(opened.PendingEpochs())
	sender, hasSender := opened.FindLastSender()
	path := filepath.Join(e.DataDirectory, ownerFileName)
	// Release 94e35a2e has left no such file.
	stored, err := removeChecksum(os.ReadFile(path))
	switch {
	case pendingCount > 0 && err == nil && !hasCommonDigest(stored, encodeOwner(e.Credential)):
		return fmt.Errorf("data directory %s has %d undelivered summaries for a credential with another token and authority: "+
			"delete the directory if the host has moved to another cluster, or only %s if the cluster is the same", e.DataDirectory, pendingCount, path)
	case pendingCount > 0 && err != nil && e.owner.storedSecret != 0:
		e.owner.mutex.Lock()
		e.owner.doubtfulCount = pendingCount
		e.owner.mutex.Unlock()
		e.confirmOwner(0) // A disk that hangs lets the leader's configuration arrive first.
	case pendingCount > 0 && err != nil && hasSender && !sender.IsSameCluster(spool.NewSender(e.Credential.EdgeID, e.Credential.Token, e.Credential.Authority)):
		return fmt.Errorf("data directory %s has %d undelivered summaries, and has sent its others with another token and authority: delete the directory", e.DataDirectory, pendingCount)
	case !slices.Equal(stored, encodeOwner(e.Credential)):
		e.storeOwner(e.Credential)
	}
	return nil
}

// confirmOwner takes the hash secret of a leader's configuration, unless that is 0. It ends the run,
// and returns false, if that shows pending summaries to be for another cluster.
func (e *edge) confirmOwner(clusterSecret uint64) (isUsable bool) {
	o := &e.owner
	o.mutex.Lock()
	defer o.mutex.Unlock()
	switch o.clusterSecret = cmp.Or(clusterSecret, o.clusterSecret); {
	case o.doubtfulCount == 0:
	case o.clusterSecret == o.storedSecret:
		o.doubtfulCount = 0 // The next start without pending summaries stores the owner.
	case o.clusterSecret != 0:
		e.abortRun(fmt.Errorf("data directory %s has %d undelivered summaries for another cluster: delete the directory", e.DataDirectory, o.doubtfulCount))
		return false
	}
	return true
}

// storeOwner only logs a failure, since an edge with a failed disk reports from memory.
func (e *edge) storeOwner(owner credential.Credential) {
	if err := writeChecksummedFile(filepath.Join(e.DataDirectory, ownerFileName), encodeOwner(owner)); err != nil {
		e.Logger.Error("store the owner of the data directory", "error", err)
	}
}
