package catalog

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestOnlyTheReceiptOfALostJoinPassesTheLimitsOfItsToken(t *testing.T) {
	const backupEpoch, currentEpoch, recoveryVersion = traffic.Epoch(15), traffic.Epoch(1000), 5000
	token := JoinToken{Name: "fra", Region: "fra", TokenHash: []byte("join"), MaxJoinCount: 1, ExpiresAt: (backupEpoch + 5).Start(), Labels: traffic.Labels{"role": "cache"}}
	usedUp, recreated := token, token.revoke(true)
	usedUp.JoinCount, usedUp.ExpiresAt, recreated.TokenHash = 1, (currentEpoch + 1).Start(), []byte("other")
	other := JoinToken{Name: "other", Region: "fra", TokenHash: []byte("other"), MaxJoinCount: 1}
	useOther := func(_ *Catalog, j *Join, _ *JoinReceipt) { j.JoinTokenHash = other.TokenHash }
	removeFrom := func(endEpoch traffic.Epoch) func(*Catalog, *Join, *JoinReceipt) {
		return func(c *Catalog, j *Join, _ *JoinReceipt) {
			applyChange(t, c, c.PrepareVoidedReceipts([]string{j.Name}, endEpoch))
		}
	}
	for name, test := range map[string]struct {
		restoredTokens []JoinToken
		edit           func(*Catalog, *Join, *JoinReceipt)
		isAllowed      bool
	}{
		"an expired token":                {[]JoinToken{token}, nil, true},
		"a revoked token":                 {[]JoinToken{token.revoke(false)}, nil, true},
		"a used-up token":                 {[]JoinToken{usedUp}, nil, true},
		"a lost token":                    {nil, nil, true},
		"no token in the request":         {nil, func(_ *Catalog, j *Join, _ *JoinReceipt) { j.JoinTokenHash = nil }, false},
		"another listed token":            {[]JoinToken{other.revoke(false)}, useOther, true},
		"another token that is leaked":    {[]JoinToken{other.revoke(true)}, useOther, false},
		"a removal after the join":        {nil, removeFrom(backupEpoch + 2), false},
		"a removal of an earlier host":    {nil, removeFrom(backupEpoch + 1), true},
		"an ID above the reservation":     {nil, func(_ *Catalog, j *Join, r *JoinReceipt) { j.LostEdgeID, r.Edge = 5*lostIDCount, 5*lostIDCount }, true},
		"a leaked token":                  {[]JoinToken{token.revoke(true)}, nil, false},
		"a leaked token of the same name": {[]JoinToken{recreated}, nil, false},
		"another ID":                      {[]JoinToken{token}, func(_ *Catalog, j *Join, _ *JoinReceipt) { j.LostEdgeID = 500 }, false},
		"another name":                    {[]JoinToken{token}, func(_ *Catalog, j *Join, _ *JoinReceipt) { j.Name = "b" }, false},
		"another cluster":                 {[]JoinToken{token}, func(_ *Catalog, _ *Join, r *JoinReceipt) { r.ClusterID = "other" }, false},
		"a join before the backup":        {[]JoinToken{token}, func(_ *Catalog, _ *Join, r *JoinReceipt) { r.Version = 1 }, false},
		"a join whose edge may be pruned": {[]JoinToken{token}, func(c *Catalog, _ *Join, r *JoinReceipt) { c.Prune(r.Epoch) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := newShardedCatalog(t)
			lost := c.Clone()
			applyChange(t, c, Change{JoinTokens: test.restoredTokens, FeatureVersion: FifthFeatureVersion})
			applyChange(t, lost, Change{JoinTokens: []JoinToken{token}, FeatureVersion: FifthFeatureVersion})
			request := Join{JoinTokenHash: token.TokenHash, Name: "a", TokenHash: []byte("a"), FirstEpoch: backupEpoch + 1}
			change, err := lost.PrepareJoin(request, request.FirstEpoch.Start())
			testkit.RequireNoError(t, err)
			applyChange(t, lost, change)
			receipt := lost.IssueReceipt(request, request.FirstEpoch.Start())
			testkit.RequireNoError(t, c.Apply(prepareRecovery(t, c, backupEpoch, currentEpoch, recoveryVersion)))
			if request.LostEdgeID = receipt.Edge; test.edit != nil {
				test.edit(c, &request, receipt)
			}
			change, err = c.PrepareJoin(c.AttachReceipt(request, *receipt), currentEpoch.Start())
			if (err == nil) != test.isAllowed {
				t.Fatalf("the repetition gives the error %v, expected isAllowed %t", err, test.isAllowed)
			} else if err != nil {
				return
			}
			applyChange(t, c, change)
			edge := c.Edge(receipt.Edge)
			if edge == nil || edge.Region != "fra" || edge.FirstEpoch != request.FirstEpoch || c.FindLabels(LabelTarget{Edge: "a"})["role"] != "cache" {
				t.Fatalf("the edge is %+v, expected the lost one with its token's labels", edge)
			}
			if c.nextEdgeID < edge.ID+lostIDCount {
				t.Errorf("the next ID is %d, which another lost edge may have", c.nextEdgeID)
			}
			if listed, _ := c.FindJoinToken(token.TokenHash); listed.CheckUsable(currentEpoch.Start()) == nil || listed.JoinCount > listed.MaxJoinCount {
				t.Errorf("the token is %+v, expected that it enrolls no further host", listed)
			}
			if change, err := c.PrepareJoin(c.AttachReceipt(request, *receipt), currentEpoch.Start()); err != nil || !change.IsEmpty() {
				t.Errorf("a second repetition gives %+v, %v, expected no change", change, err)
			}
			applyChange(t, c, Change{FirstEpoch: currentEpoch + 1, RemovedEdges: []traffic.EdgeID{edge.ID}})
			request.TokenHash = []byte("new credential")
			if _, err := c.PrepareJoin(c.AttachReceipt(request, *receipt), currentEpoch.Start()); err == nil {
				t.Error("the receipt enrolls its host again after a removal")
			}
		})
	}
}
