package coordinator

import (
	"context"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/replica"
	"github.com/rivermark/sketchmon/internal/wait"
)

const dataPollInterval, dataLogInterval = time.Second, time.Minute

// FindListeningPeer returns the address of another coordinator of the shard that accepts a connection, or "".
func (c Config) FindListeningPeer(ctx context.Context, options Options) string {
	options = options.applyDefaults()
	index := slices.IndexFunc(c.Peers, func(address string) bool {
		if address == c.Peer.Address() {
			return false
		}
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		connection, err := options.Dial(ctx, address)
		return err == nil && connection.Close() == nil
	})
	if index < 0 {
		return ""
	}
	return c.Peers[index]
}

// WaitForData returns once the data directory has data, another coordinator of the shard listens, or ctx ends. It leaves
// the directory unlocked, so that "bootstrap" or "restore" can run beside a process that its supervisor never stops.
func WaitForData(ctx context.Context, config Config, options Options) error {
	options = options.applyDefaults()
	// An earlier start may have found a peer that was empty too. Its databases must not pass for data.
	if hasData, _ := replica.HasData(config.DataDirectory); hasData && config.FindListeningPeer(ctx, options) == "" {
		if err := replica.DeleteEmptyData(config.DataDirectory); err != nil {
			return err
		}
	}
	for loggedAt := (time.Time{}); ; {
		if hasData, err := replica.HasData(config.DataDirectory); hasData && !loggedAt.IsZero() {
			wait.Sleep(ctx, dataPollInterval) // The command that has written the data still syncs it under its lock.
			return nil
		} else if hasData || err != nil || config.FindListeningPeer(ctx, options) != "" {
			return err
		}
		if time.Since(loggedAt) >= dataLogInterval {
			loggedAt = time.Now()
			options.Logger.Warn("waiting for data, since no other coordinator of the shard is running: "+
				"run `sketchmon bootstrap` on one coordinator of a new cluster, or else `sketchmon restore`", "data_directory", config.DataDirectory)
		}
		if !wait.Sleep(ctx, dataPollInterval) {
			return nil
		}
	}
}
