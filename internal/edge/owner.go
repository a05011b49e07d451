package edge

import (
	"encoding/binary"
	"encoding/pem"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/rivermark/sketchmon/internal/setup/credential"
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

// claimDirectory records owner as the owner of the data directory. It fails if the spool has pending summaries for another cluster.
func (e *edge) claimDirectory(owner credential.Credential) error {
	path := filepath.Join(e.DataDirectory, ownerFileName)
	// Release 94e35a2e has left no such file.
	stored, err := readChecksummedFile(path)
	if pendingCount := len(e.spool.PendingEpochs()); err == nil && pendingCount > 0 && !hasCommonDigest(stored, encodeOwner(owner)) {
		return fmt.Errorf("data directory %s has %d undelivered summaries for a credential with another token and authority: "+
			"delete the directory if the host has moved to another cluster, or only %s if the cluster is the same", e.DataDirectory, pendingCount, path)
	}
	if !slices.Equal(stored, encodeOwner(owner)) {
		e.storeOwner(owner)
	}
	return nil
}

// storeOwner only logs a failure, since an edge with a failed disk reports from memory.
func (e *edge) storeOwner(owner credential.Credential) {
	if err := writeChecksummedFile(filepath.Join(e.DataDirectory, ownerFileName), encodeOwner(owner)); err != nil {
		e.Logger.Error("store the owner of the data directory", "error", err)
	}
}
