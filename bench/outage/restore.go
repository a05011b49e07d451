package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"os"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/coordinator/replica"
	"github.com/rivermark/sketchmon/internal/lab/cluster"
)

var isRestored = flag.Bool("restore", false, "restore the shard from a backup that is -outage old; the edges refill it with acknowledged summaries")

// restore backs the shard up, deletes all its data, and recovers it under the true clock as docs/recovery.md describes.
func (s *shard) restore(ctx context.Context) error {
	var configs []coordinator.Config
	for _, path := range s.configPaths {
		config, err := coordinator.LoadConfig(path)
		if err != nil {
			return err
		}
		configs = append(configs, config)
	}
	var backup bytes.Buffer
	replicaConfig, err := configs[0].LoadReplicaConfig()
	if err == nil {
		err = replica.Backup(ctx, replicaConfig, &backup)
	}
	cluster.Stop(s.processes...)
	for _, config := range configs {
		err = errors.Join(err, os.RemoveAll(config.DataDirectory))
	}
	if err == nil {
		err = replica.Restore(configs[0].DataDirectory, configs[0].Name, &backup, time.Now())
	}
	if err == nil {
		err = s.start(0)
	}
	if err == nil {
		_, err = s.client.Activate(ctx, 1)
	}
	if err == nil {
		_, err = s.client.ConfirmRosterWithOptions(ctx, api.ConfirmationOptions{IsNothingLost: true})
	}
	return err
}
