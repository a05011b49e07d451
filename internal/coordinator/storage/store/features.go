package store

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/errortype"
)

// featureVersionKey follows every change. Releases without a feature version fail to decode it as
// one, and so refuse a database or a snapshot that they would misread.
var featureVersionKey = []byte{prefixChange, 0xff}

// EncodeFeatureVersion returns the command that raises State.FeatureVersion to version.
func EncodeFeatureVersion(version int) []byte {
	return strconv.AppendInt([]byte{commandFeatureVersion}, int64(version), 10)
}

// WriteFeatureVersion stores version in batch. Provisioning calls it to seed a shard.
func WriteFeatureVersion(batch *pebble.Batch, version int) error {
	return batch.Set(featureVersionKey, []byte(strconv.Itoa(version)), nil)
}

func readFeatureVersion(db *pebble.DB) (int, error) {
	value, err := readValue(db, featureVersionKey)
	if errors.Is(err, ErrNotFound) {
		return catalog.FirstFeatureVersion, nil
	} else if err != nil {
		return 0, err
	}
	version, err := strconv.Atoi(string(value))
	return version, errors.Join(err, checkSupported(version))
}

// CheckServed fails while the shard or its catalog is below catalog.OldestServedFeatureVersion, as data from a release
// before 94e35a2e is until every member has started with this one. Until then, commands would apply as in that release.
func (s *State) CheckServed() error {
	if s.FeatureVersion < catalog.OldestServedFeatureVersion {
		return NewUnservedError("the shard", s.FeatureVersion)
	}
	if version := s.Catalog.FeatureVersion(); version < catalog.OldestServedFeatureVersion && s.Catalog.Version() != 0 {
		return NewUnservedError("the catalog", version)
	}
	return nil
}

// NewUnservedError returns the error of CheckServed for subject, which has the given feature version.
func NewUnservedError(subject string, version int) error {
	return fmt.Errorf("%w: %s has feature version %d, and this release runs beside none before 94e35a2e: "+
		"start every coordinator with this release", errortype.ErrNotReady, subject, version)
}

func checkSupported(version int) error {
	if version > catalog.FeatureVersion {
		return fmt.Errorf("the shard has feature version %d, and this release supports up to %d: upgrade this coordinator", version, catalog.FeatureVersion)
	}
	return nil
}

func (u *update) raiseFeatureVersion(payload []byte) error {
	version, err := strconv.Atoi(string(payload))
	if err != nil {
		return u.refuse(fmt.Errorf("%w: %w", errMalformedCommand, err))
	}
	if err := checkSupported(version); err != nil {
		return err
	}
	previous := u.state.FeatureVersion
	if u.state.FeatureVersion = max(previous, version); previous < catalog.FifthFeatureVersion && version >= catalog.FifthFeatureVersion {
		err = u.splitFirstChange()
	}
	return errors.Join(err, WriteFeatureVersion(u.batch, u.state.FeatureVersion))
}
