package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/history"
)

// EncodeHistory returns the command that applies a command of history.Writer.
func EncodeHistory(command []byte) []byte { return append([]byte{commandHistory}, command...) }

// HistoryDB returns the database from which package history reads its keys.
func (s *Store) HistoryDB() *pebble.DB { return s.db.Load() }

func (u *update) applyHistory(payload []byte) error {
	err := history.Apply(u.db, u.batch, payload)
	if errors.Is(err, history.ErrRefused) {
		return u.refuse(err)
	}
	return err
}
