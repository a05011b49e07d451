package ingest

import (
	"errors"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/summary"
)

// unknownMapTimeout is how long after its epoch a summary waits for the shard to get its customer map. History accepts it for a day.
const unknownMapTimeout = 20 * time.Hour

var errUnknownMap = errors.New("the summary has a customer map that this shard has yet to copy from the first shard")

// checkCustomerMap fails if decoded must stay in its edge's spool until the shard has its map, which the edge can have got
// from a former shard of its region. History would record it without customers, and retention could then delete it.
func (a *admission) checkCustomerMap(decoded *summary.Summary) error {
	current, digest := a.config.Store.State().Catalog, decoded.CustomerMapDigest
	if digest == 0 || digest == current.Schema(decoded.Epoch).Customers.Digest || current.HasCustomerMap(digest) ||
		!a.config.Shards.MayLackChanges(decoded.Epoch) || a.config.Now().Sub(decoded.Epoch.End()) >= unknownMapTimeout {
		return nil
	}
	return errUnknownMap
}
