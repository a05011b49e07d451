// Package backups takes a coordinator's scheduled backups. Each is a manifest that lists blocks of the state, and shares the
// unchanged ones with earlier backups. docs/internals/formats/replica.md has the format, and journal/scheduled-backups.md the design.
package backups

import (
	"cmp"
	"errors"
	"fmt"
	"time"
)

const (
	defaultInterval, minInterval = time.Hour, time.Minute
	defaultRetentionDays         = 7
	day                          = 24 * time.Hour
)

// Config is the key "backups" of a coordinator's file. The zero value schedules none.
type Config struct {
	// Directory or URL is the destination. URL is "https://HOST/BUCKET" of an S3-compatible store, with an optional prefix.
	Directory string `yaml:"directory,omitempty"`
	URL       string `yaml:"url,omitempty"`
	// CredentialsFile has the access key for URL, in the format of ~/.aws/credentials. Without it, the environment has the key.
	CredentialsFile string        `yaml:"credentials_file,omitempty"`
	Interval        time.Duration `yaml:"interval,omitempty"`
	// RetentionDays is how long the first backup of each day is kept. The others are kept for a day.
	RetentionDays int `yaml:"retention_days,omitempty"`
	// IsDisabled withdraws the schedule that the shard has recorded for this coordinator. A missing destination does not.
	IsDisabled bool `yaml:"disabled,omitempty"`
}

// IsSet reports whether c has a destination.
func (c Config) IsSet() bool { return c.Directory+c.URL != "" }

// Validate checks c without any I/O.
func (c Config) Validate() error {
	switch {
	case c == Config{IsDisabled: c.IsDisabled}:
		return nil
	case c.IsDisabled:
		return errors.New("backups.disabled must be the only key of backups")
	case (c.Directory == "") == (c.URL == ""):
		return errors.New("backups needs either directory or url")
	case c.CredentialsFile != "" && c.URL == "":
		return errors.New("backups.credentials_file is set without backups.url")
	case c.Interval != 0 && c.Interval < minInterval:
		return fmt.Errorf("backups.interval %s is less than %s", c.Interval, minInterval)
	case c.RetentionDays < 0 || c.RetentionDays > 3660:
		return fmt.Errorf("backups.retention_days %d is outside [1, 3660]", c.RetentionDays)
	case c.URL != "":
		_, err := parseLocation(c.URL)
		return err
	}
	return nil
}

// IntervalKey is the key of FormatInterval in replica.Member.Metadata.
const IntervalKey = "backup_interval"

// FormatInterval returns what the coordinator publishes. It is empty, which keeps the published value, if its file lacks the key.
func (c Config) FormatInterval() string {
	switch {
	case c.IsDisabled:
		return time.Duration(0).String()
	case c.IsSet():
		return c.selectInterval().String()
	}
	return ""
}

func (c Config) selectInterval() time.Duration { return cmp.Or(c.Interval, defaultInterval) }

func (c Config) selectRetention() time.Duration {
	return time.Duration(cmp.Or(c.RetentionDays, defaultRetentionDays)) * day
}
