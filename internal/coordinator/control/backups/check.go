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
	reader, writer := io.Pipe()
	fetchResult := make(chan error, 1)
	go func() {
		err := r.Fetch(ctx, backup, writer)
		fetchResult <- err
		writer.CloseWithError(err)
	}()
	restoreErr := replica.Restore(filepath.Join(directory, "data"), name, reader, time.Now())
	reader.CloseWithError(restoreErr)
	return cmp.Or(<-fetchResult, restoreErr)
}
