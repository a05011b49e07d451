package catalog

import (
	"bytes"
	"fmt"
	"time"

	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A join that a recovery has lost was authorized when it took place. Its host proves it with a receipt that
// a coordinator has signed, and its token then need not be usable. See journal/join-receipts.md.

// JoinReceipt states that the catalog of Version had an edge that a host had enrolled with Token. It needs feature version 5.
type JoinReceipt struct {
	ClusterID string         `json:"cluster_id"`
	Version   uint64         `json:"version"`
	Epoch     traffic.Epoch  `json:"epoch"`
	Edge      traffic.EdgeID `json:"edge"`
	Name      string         `json:"name"`
	Token     JoinToken      `json:"token"`
}

// IssueReceipt returns the receipt for request, which c has accepted at now, or nil.
func (c *Catalog) IssueReceipt(request Join, now time.Time) *JoinReceipt {
	token, err := c.FindJoinToken(request.JoinTokenHash)
	edge := c.findJoinedEdge(request)
	if err != nil || edge == nil || edge.Region != token.Region || c.FeatureVersion() < FifthFeatureVersion {
		return nil
	}
	return &JoinReceipt{credential.ComputeClusterID(c.NewestSchema().HashSecret), c.version, traffic.EpochAt(now), edge.ID, edge.Name, token}
}

// AttachReceipt returns request with receipt and its token, if the receipt proves a lost join. The caller has verified the signature.
// The request must have that token or a listed one, so that a copy of the host's data directory alone enrolls nothing.
func (c *Catalog) AttachReceipt(request Join, receipt JoinReceipt) Join {
	if listed, err := c.FindJoinToken(request.JoinTokenHash); (err != nil || listed.IsLeaked()) && !bytes.Equal(request.JoinTokenHash, receipt.Token.TokenHash) {
		return request
	}
	proved := request
	proved.Receipt, proved.JoinTokenHash = &receipt, receipt.Token.TokenHash
	if c.provesLostJoin(proved) {
		return proved
	}
	// The reply to an earlier repetition was lost.
	if _, err := c.FindJoinToken(proved.JoinTokenHash); err == nil && c.findJoinedEdge(request) != nil {
		request.JoinTokenHash = proved.JoinTokenHash
	}
	return request
}

// provesLostJoin reports whether the receipt of request is from a branch that a recovery has lost, and has not been used. The edge of
// a used receipt has a record until a Prune after its Epoch. An operator voids a receipt by a removal, or by revoking a token of that name as leaked.
func (c *Catalog) provesLostJoin(request Join) bool {
	receipt := request.Receipt
	if receipt == nil || c.FeatureVersion() < FifthFeatureVersion {
		return false
	}
	listed, _ := c.FindJoinToken(receipt.Token.TokenHash)
	return receipt.ClusterID == credential.ComputeClusterID(c.NewestSchema().HashSecret) &&
		receipt.Edge == request.LostEdgeID && receipt.Name == request.Name && bytes.Equal(receipt.Token.TokenHash, request.JoinTokenHash) &&
		c.recoveries.Excludes(receipt.Version) && c.Edge(receipt.Edge) == nil && receipt.Epoch > c.prunedEpoch && receipt.Epoch >= c.recoveries.ReceiptEpochs[receipt.Name] &&
		!listed.IsLeaked() && !c.joinTokens[receipt.Token.Name].IsLeaked()
}

// PrepareVoidedReceipts returns the change for a removal of names from endEpoch, while the roster is unconfirmed. A name that is not enrolled may be
// that of a host whose join and removal are both lost. Its receipt becomes void, so that the host needs a usable token, like any removed one.
func (c *Catalog) PrepareVoidedReceipts(names []string, endEpoch traffic.Epoch) Change {
	if c.unconfirmedEpoch == nil || c.FeatureVersion() < FifthFeatureVersion {
		return Change{}
	}
	epochs := map[string]traffic.Epoch{}
	for _, name := range names {
		if edge := c.FindEdge(name); (edge == nil || c.IsRevoked(edge)) && CheckName("edge", name) == nil && endEpoch > c.recoveries.ReceiptEpochs[name] {
			epochs[name] = endEpoch
		}
	}
	return Change{ReceiptEpochs: epochs}
}

// ResolveJoinToken is FindJoinToken for request. A token that only a receipt has is returned as revoked, since
// its revocation may be lost too, and under a name that leaves the original one free for a repeated creation.
func (c *Catalog) ResolveJoinToken(request Join) (JoinToken, error) {
	token, err := c.FindJoinToken(request.JoinTokenHash)
	if err == nil || !c.provesLostJoin(request) {
		return token, err
	}
	token = request.Receipt.Token
	token.Name = fmt.Sprintf("lost-%.8x", token.TokenHash)
	token.JoinCount, token.RefusalCount, token.IsRevoked, token.RecordsHosts = 0, 0, true, true
	return c.placeJoinToken(token)
}
