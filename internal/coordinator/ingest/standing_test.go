package ingest

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/proto/peerpb"
	"github.com/rivermark/sketchmon/proto/querypb"
)

func TestPolledQueriesOutlastAnOutageAndOverrideStoredOnes(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	testkit.RequireNoError(t, err)
	defer db.Close()
	machine := store.New(1)
	testkit.RequireNoError(t, machine.Restore(db))
	synctest.Test(t, func(t *testing.T) {
		relay := newRelay(&Server{config: Config{Store: machine}})
		polled := &querypb.StandingQueries{Version: 2, Queries: []*querypb.StandingQuery{{}}}
		relay.applyPoll(&peerpb.StandingPoll{Term: 1, Queries: polled})
		time.Sleep(24 * time.Hour)
		if actual := relay.RestoreQueries(&querypb.StandingQueries{Version: 1}); actual != polled {
			t.Errorf("a day after the last poll the queries are %v, expected %v", actual, polled)
		}
	})
}
