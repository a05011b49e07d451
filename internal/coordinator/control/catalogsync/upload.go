package catalogsync

import (
	"context"
	"time"
)

// An upload starts with small fragments, and resizes them so that none takes much over 4 s. A leader waits 5 s for an entry.
const (
	minFragmentBytes, maxFragmentBytes = 16 << 10, 1 << 20
	fastFragmentDuration               = 2 * time.Second
)

// chunkUpload stores the chunks of one customer map or large change.
type chunkUpload struct {
	*Syncer
	fragmentBytes int
}

func (s *Syncer) startUpload() *chunkUpload { return &chunkUpload{s, minFragmentBytes} }

// proposeChunks applies commands from store.EncodeCustomerMapChunk. It continues after the fragments of an interrupted upload.
func (u *chunkUpload) proposeChunks(ctx context.Context, chunkCommands ...[]byte) error {
	for len(chunkCommands) > 0 {
		command, err := u.store.EncodeNextFragment(chunkCommands[0], u.fragmentBytes)
		if err != nil {
			return err
		} else if command == nil {
			chunkCommands = chunkCommands[1:]
			continue
		}
		start := u.clock.ReadLocalClock()
		if err := u.proposeWithTimeout(ctx, command); err != nil {
			return err
		}
		switch elapsed := u.clock.ReadLocalClock().Sub(start); {
		case elapsed > 2*fastFragmentDuration:
			u.fragmentBytes = max(u.fragmentBytes/2, minFragmentBytes)
		case elapsed < fastFragmentDuration && len(command) > u.fragmentBytes:
			u.fragmentBytes = min(2*u.fragmentBytes, maxFragmentBytes)
		}
	}
	return nil
}

func (s *Syncer) proposeWithTimeout(ctx context.Context, command []byte) error {
	ctx, cancel := context.WithTimeout(ctx, syncTimeout)
	defer cancel()
	return s.log.ProposeCommand(ctx, command)
}
