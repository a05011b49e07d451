package credential

import (
	"crypto/sha256"
	"encoding/binary"
)

// ComputeEnrollmentProof returns the value with which the host whose token has tokenHash shows that it has been an edge:
// coordinators send hashSecret only to enrolled edges, so a holder of a join token alone cannot compute it.
func ComputeEnrollmentProof(hashSecret uint64, tokenHash []byte) []byte {
	digest := sha256.Sum256(append(binary.BigEndian.AppendUint64(nil, hashSecret), tokenHash...))
	return digest[:]
}
