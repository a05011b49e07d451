package backups

import (
	"cmp"
	"context"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/replica"
)

// CheckRestore restores backup into a temporary directory within parent, and deletes that.
func (r *Repository) CheckRestore(ctx context.Context, backup Backup, parent string) error {
	directory, err := os.MkdirTemp(parent, "sketchmon-check-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	name, err := url.PathUnescape(backup.Owner[:max(strings.LastIndex(backup.Owner, "-"), 0)])
	if err != nil {
		return err
	}
	return r.Stream(ctx, backup, func(reader io.Reader) error {
		return replica.Restore(filepath.Join(directory, "data"), name, reader, time.Now())
	})
}

// Stream passes consume the output of Fetch, without storing it.
func (r *Repository) Stream(ctx context.Context, backup Backup, consume func(io.Reader) error) error {
	reader, writer := io.Pipe()
	fetchResult := make(chan error, 1)
	go func() {
		err := r.Fetch(ctx, backup, writer)
		fetchResult <- err
		writer.CloseWithError(err)
	}()
	consumeErr := consume(reader)
	reader.CloseWithError(consumeErr)
	return cmp.Or(<-fetchResult, consumeErr)
}
