package pulling

import (
	"time"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// Dependencies is what the package needs from its coordinator. member.Member and replica.Node implement
// the interfaces, and document their methods.
type Dependencies struct {
	Name  string
	Shard int
	Store *store.Store
	Clock Clock
	Peers Peers
}

// Clock reads the shard's clock.
type Clock interface {
	ReadClock() time.Time
}

// Peers calls other coordinators.
type Peers interface {
	FindOwnLeader() (_ catalog.Member, isFound bool)
	ReadOwnLeader(leader catalog.Member) peerpb.CoordinatorClient
}
