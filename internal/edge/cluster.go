package edge

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file moves a host to the cluster of its join token, as after the cluster was created again.

// tokenCheckInterval is how often a running edge reads its join token.
const tokenCheckInterval = 30 * time.Second

var errClusterChanged = errors.New("the join token is now for another cluster, which the edge joins at its next start")

// archivePreviousCluster prepares the data directory for a new join, if it is for another cluster than the join token.
// If it cannot, it makes one attempt to have the host expected.
func (c *Config) archivePreviousCluster(ctx context.Context) error {
	client := c.newJoinClient()
	if !client.IsForAnotherCluster() {
		return nil
	}
	err := client.ArchiveCluster([]string{"spool", "retained-*", "rows", recountDirectoryName, plansFileName, ownerFileName}, configurationFileName)
	if err == nil {
		return nil
	}
	reply := client.SendWithoutCredential(ctx, c.Join.Name, client.RecordFailedStart(traffic.EpochAt(c.Now())))
	c.Logger.Warn("the edge cannot replace its credential, so its host is missing from answers", "reply", reply)
	return fmt.Errorf("data directory %s is for another cluster than the join token: %w", c.DataDirectory, err)
}

// checkJoinToken ends the run if the token has been replaced by another cluster's. That join is dated from this run's start.
func (e *edge) checkJoinToken() {
	if client := e.newJoinClient(); client.IsForAnotherCluster() {
		e.abortRun(errors.Join(errClusterChanged, client.StoreRequest(e.Join.Name, e.firstStart)))
	}
}
