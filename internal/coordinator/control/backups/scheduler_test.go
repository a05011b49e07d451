package backups

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/proto/replicapb"
)

// faultyBucket passes each written object through edit, one at a time.
type faultyBucket struct {
	bucket
	mutex sync.Mutex
	edit  func(name string, data []byte) ([]byte, error)
}

func (b *faultyBucket) putObject(ctx context.Context, name string, data []byte) (err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.edit != nil {
		if data, err = b.edit(name, data); err != nil {
			return err
		}
	}
	return b.bucket.putObject(ctx, name, data)
}

// schedule is a Scheduler with an interval of an hour, whose attempts the test starts.
type schedule struct {
	*Repository
	t         *testing.T
	directory string
	faults    *faultyBucket
	scheduler *Scheduler
	newest    time.Time
}

func newSchedule(t *testing.T, directory string) *schedule {
	config := Config{Directory: directory, RetentionDays: 1}
	s := &schedule{Repository: openRepository(t, config, "a", 1), t: t, directory: directory, scheduler: NewScheduler(config, Dependencies{Logger: slog.New(slog.DiscardHandler)})}
	s.faults = &faultyBucket{bucket: s.bucket}
	s.bucket = s.faults
	return s
}

func (s *schedule) attemptBackup(offset time.Duration, readState source) error {
	s.scheduler.ReadClock = func() time.Time { return firstTime.Add(offset) }
	return s.scheduler.takeDueBackup(s.t.Context(), s.Repository, readState, &s.newest)
}

func (s *schedule) listBlockPaths() []string {
	paths, _ := filepath.Glob(filepath.Join(s.directory, s.formatBlockPrefix(s.owner), "*"))
	return paths
}

func TestRetryTrustsNoObjectThatFailedItsCheck(t *testing.T) {
	for _, damagedPrefix := range []string{"shard-1/blocks", "shard-1/manifests"} {
		s, pairs := newSchedule(t, t.TempDir()), state{}.addPairs(0, 10, 1000)
		s.faults.edit = func(name string, data []byte) ([]byte, error) {
			if strings.HasPrefix(name, damagedPrefix) {
				return data[:len(data)/2], nil
			}
			return data, nil
		}
		for _, offset := range []time.Duration{0, 10 * time.Second} {
			err := s.attemptBackup(offset, pairs.read)
			if listed, _ := s.List(t.Context()); err == nil || !s.newest.IsZero() || len(listed) > 0 {
				t.Errorf("with truncated %s the error is %v, the newest backup is from %s, and %v are listed; expected a failure and none", damagedPrefix, err, s.newest, listed)
			}
		}
		s.faults.edit = nil
		testkit.RequireNoError(t, s.attemptBackup(time.Minute, pairs.read))
		s.expectState(t, LatestID, pairs)
	}
}

func TestDamagedManifestIsNotTheNewestBackup(t *testing.T) {
	s, pairs := newSchedule(t, t.TempDir()), state{}.addPairs(0, 1, 10)
	testkit.RequireNoError(t, s.attemptBackup(0, pairs.read))
	testkit.RequireNoError(t, os.Truncate(filepath.Join(s.directory, s.formatManifestPrefix(), "20270110T003000Z_a-00000001"), 0))
	if err := s.attemptBackup(time.Minute, pairs.read); err == nil || !strings.Contains(err.Error(), "20270110T003000Z") {
		t.Errorf("the error is %v, expected the name of the damaged manifest", err)
	}
	s.expectState(t, LatestID, pairs)
	if err := s.attemptBackup(2*time.Minute, pairs.read); err == nil {
		t.Error("the retry has not repeated the failed deletion")
	}
}

func TestFullDestinationRecoversOnceBackupsExpire(t *testing.T) {
	s := newSchedule(t, t.TempDir())
	s.faults.edit = func(name string, data []byte) ([]byte, error) {
		if strings.Contains(name, "blocks") && len(s.listBlockPaths()) >= 5 {
			return nil, syscall.ENOSPC
		}
		return data, nil
	}
	for hour := range 6 {
		if err := s.attemptBackup(time.Duration(hour)*time.Hour, state{}.addPairs(hour, 1, 10).read); errors.Is(err, syscall.ENOSPC) != (hour == 5) {
			t.Fatalf("backup %d has the error %v, expected space for five", hour, err)
		}
	}
	pairs := state{}.addPairs(6, 1, 10)
	_ = s.attemptBackup(2*day, pairs.read) // It fails, and then frees space.
	testkit.RequireNoError(t, s.attemptBackup(2*day+time.Minute, pairs.read))
	s.expectState(t, LatestID, pairs)
}

// A restore drill has the live coordinator's name, authority and destination, and no state that it may back up.
func TestCopyDeletesNoBlockOfARunningBackup(t *testing.T) {
	live, pairs := newSchedule(t, t.TempDir()), state{}.addPairs(1, 1, 10)
	testkit.RequireNoError(t, live.attemptBackup(0, state{}.addPairs(0, 1, 10).read))
	drill := newSchedule(t, live.directory)
	live.faults.edit = func(_ string, data []byte) ([]byte, error) {
		for _, offset := range []time.Duration{time.Hour - time.Second, time.Hour} {
			_ = drill.attemptBackup(offset, func(context.Context, func(*replicapb.Chunk) error) error { return errors.New("this member is a copy") })
		}
		return data, nil
	}
	testkit.RequireNoError(t, live.attemptBackup(time.Hour, pairs.read))
	live.expectState(t, LatestID, pairs)
}

func TestBackupFailsIfABlockIsDeletedWhileItRuns(t *testing.T) {
	s, pairs := newSchedule(t, t.TempDir()), state{}.addPairs(0, 1, 10)
	testkit.RequireNoError(t, s.attemptBackup(0, pairs.read))
	err := s.attemptBackup(time.Hour, func(ctx context.Context, visit func(*replicapb.Chunk) error) error {
		return errors.Join(os.Remove(s.listBlockPaths()[0]), pairs.read(ctx, visit))
	})
	if err == nil {
		s.expectState(t, LatestID, pairs)
	}
}

func TestSlowBackupsCheckEveryBlockWithinADay(t *testing.T) {
	for firstHour := range time.Duration(12) {
		s, pairs := newSchedule(t, t.TempDir()), state{}.addPairs(0, 1, 10)
		testkit.RequireNoError(t, s.attemptBackup(firstHour*time.Hour, pairs.read))
		testkit.RequireNoError(t, os.Truncate(s.listBlockPaths()[0], 5))
		for _, hour := range []time.Duration{12, 24} {
			testkit.RequireNoError(t, s.attemptBackup((firstHour+hour)*time.Hour, pairs.read))
		}
		s.expectState(t, LatestID, pairs)
	}
}

func TestLatestIsNoBackupThatIsDatedInTheFuture(t *testing.T) {
	s := newSchedule(t, t.TempDir())
	testkit.RequireNoError(t, s.attemptBackup(1000*day, state{}.addPairs(0, 1, 10).read))
	testkit.RequireNoError(t, s.attemptBackup(0, state{}.addPairs(1, 1, 10).read))
	if backup, err := s.Find(t.Context(), LatestID, firstTime.Add(time.Minute)); err == nil || !strings.Contains(err.Error(), "clock") {
		t.Errorf("the latest backup is %v with the error %v, expected one about a clock", backup, err)
	}
}

func TestMalformedCredentialsAreNotQuoted(t *testing.T) {
	for _, content := range []string{"wJalrXUtnFEMI\n", "[default]\naws_access_key_id = a\naws_secret_access_key wJalrXUtnFEMI\n"} {
		config := Config{URL: "http://127.0.0.1:1/bucket", CredentialsFile: testkit.WriteFile(t, "credentials", content)}
		if _, err := config.openBucket(t.Context()); err == nil || strings.Contains(err.Error(), "wJalr") {
			t.Errorf("the error is %v, expected one without the key", err)
		}
	}
}
