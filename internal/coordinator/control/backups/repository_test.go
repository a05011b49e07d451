package backups

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/coordinator/replica"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/proto/replicapb"
)

var firstTime = time.Date(2027, 1, 10, 0, 30, 0, 0, time.UTC)

// state has incompressible values.
type state map[string][]byte

func (s state) addPairs(first, count, valueBytes int) state {
	for index := first; index < first+count; index++ {
		value := make([]byte, valueBytes)
		_, _ = rand.NewChaCha8([32]byte{byte(index), byte(index >> 8)}).Read(value) // It never fails.
		s[fmt.Sprintf("key-%06d", index)] = value
	}
	return s
}

func (s state) read(_ context.Context, visit func(*replicapb.Chunk) error) error {
	keys := slices.Sorted(maps.Keys(s))
	for index, key := range keys {
		if err := visit(&replicapb.Chunk{Pairs: protowire.AppendBytes(protowire.AppendString(nil, key), s[key]), IsLast: index == len(keys)-1}); err != nil {
			return err
		}
	}
	return nil
}

func openRepository(t *testing.T, config Config, name string, authorityDigest uint64) *Repository {
	repository, err := Open(t.Context(), config, 1, replica.Config{Self: replica.Member{Name: name}, AuthorityDigest: authorityDigest << 32})
	testkit.RequireNoError(t, err)
	return repository
}

func (r *Repository) store(t *testing.T, start time.Time, interval time.Duration, s state) *usage {
	t.Helper()
	counters := new(usage)
	testkit.RequireNoError(t, r.takeBackup(t.Context(), start, interval, s.read, counters))
	return counters
}

// fetchPairs returns the pairs of the backup with id.
func (r *Repository) fetchPairs(t *testing.T, id string) (pairs []byte, err error) {
	backup, err := r.Find(t.Context(), id, firstTime.Add(100*day))
	testkit.RequireNoError(t, err)
	var file bytes.Buffer
	err = r.Fetch(t.Context(), backup, &file)
	for _, frames, _ := bytes.Cut(file.Bytes(), []byte("\n")); len(frames) > 0; {
		size, chunk := int(frames[0])<<24|int(frames[1])<<16|int(frames[2])<<8|int(frames[3]), &replicapb.Chunk{}
		testkit.RequireNoError(t, proto.Unmarshal(frames[8:8+size], chunk))
		pairs, frames = append(pairs, chunk.Pairs...), frames[8+size:]
	}
	return pairs, err
}

func (r *Repository) expectState(t *testing.T, id string, s state) {
	t.Helper()
	var expected []byte
	_ = s.read(t.Context(), func(chunk *replicapb.Chunk) error { expected = append(expected, chunk.Pairs...); return nil })
	if actual, err := r.fetchPairs(t, id); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("backup %s has %d bytes and the error %v, expected the %d bytes of its state", id, len(actual), err, len(expected))
	}
}

func testSecondBackupSendsOnlyWhatIsNew(t *testing.T, config Config) {
	const valueBytes = 32 << 10
	r := openRepository(t, config, "a", 1)
	first := state{}.addPairs(0, 2000, valueBytes)
	firstBytes := r.store(t, firstTime, time.Hour, first).sentBytes.Load()
	second := maps.Clone(first).addPairs(2000, 50, valueBytes)
	delete(second, "key-000001")
	if sentBytes := r.store(t, firstTime.Add(time.Hour), time.Hour, second).sentBytes.Load(); sentBytes > firstBytes/5 {
		t.Errorf("the second backup has sent %d bytes, expected under a fifth of the first's %d", sentBytes, firstBytes)
	}
	r.expectState(t, "20270110T003000Z_a-00000001", first)
	r.expectState(t, LatestID, second)
	for hour := range 3 {
		r.store(t, firstTime.Add(30*day+time.Duration(hour)*time.Hour), time.Hour, state{}.addPairs(0, 1, 10))
	}
	testkit.RequireNoError(t, r.deleteExpired(t.Context(), firstTime.Add(31*day), 7*day))
	if blocks, err := r.bucket.listObjects(t.Context(), r.formatBlockPrefix(r.owner)); len(blocks) != 1 {
		t.Errorf("the blocks are %v with the error %v, expected only that of the newest backups", blocks, err)
	}
}

func TestSecondBackupSendsOnlyWhatIsNewToADirectory(t *testing.T) {
	testSecondBackupSendsOnlyWhatIsNew(t, Config{Directory: t.TempDir()})
}

func TestSecondBackupSendsOnlyWhatIsNewToMinIO(t *testing.T) {
	address := testkit.ReserveAddress(t)
	server := exec.CommandContext(t.Context(), testkit.FindProgram(t, "minio"), "server", "--quiet", "--address", address, "--certs-dir", t.TempDir(), t.TempDir())
	server.Env = []string{"HOME=" + t.TempDir(), "MINIO_ROOT_USER=sketchmon", "MINIO_ROOT_PASSWORD=password", "MINIO_BROWSER=off", "MINIO_UPDATE=off"}
	testkit.RequireNoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	writeCredentials := func(secret string) string {
		return testkit.WriteFile(t, "credentials", "[default]\naws_access_key_id = sketchmon\naws_secret_access_key = "+secret+"\n")
	}
	config := Config{URL: "http://" + address + "/backups/some/prefix?region=us-east-1", CredentialsFile: writeCredentials("password")}
	testkit.WaitUntil(t, func() error {
		return openRepository(t, config, "a", 1).bucket.(s3Bucket).client.MakeBucket(t.Context(), "backups", minio.MakeBucketOptions{})
	})
	testSecondBackupSendsOnlyWhatIsNew(t, config)
	config.CredentialsFile = writeCredentials("wrong")
	if _, err := openRepository(t, config, "a", 1).List(t.Context()); err == nil || !strings.Contains(err.Error(), "signature") {
		t.Errorf("with a wrong key the error is %v, expected one about the signature", err)
	}
}

func TestDamagedBlockFailsAFetchAndIsRepairedWithinADay(t *testing.T) {
	directory, s := t.TempDir(), state{}.addPairs(0, 10, 1000)
	r := openRepository(t, Config{Directory: directory}, "a", 1)
	r.store(t, firstTime, 6*time.Hour, s)
	paths, _ := filepath.Glob(filepath.Join(directory, r.formatBlockPrefix(r.owner), "*"))
	testkit.RequireNoError(t, os.WriteFile(paths[0], loadEncoder().EncodeAll([]byte("other pairs"), nil), 0o600))
	if _, err := r.fetchPairs(t, LatestID); err == nil {
		t.Error("the damaged backup was fetched")
	}
	var repairedCount uint64
	for index := range 4 {
		repairedCount += r.store(t, firstTime.Add(time.Duration(index+1)*6*time.Hour), 6*time.Hour, s).repairedCount.Load()
	}
	if r.expectState(t, "20270110T003000Z_a-00000001", s); repairedCount != 1 {
		t.Errorf("%d blocks were repaired, expected 1", repairedCount)
	}
}

func TestRetentionKeepsADayAndTheFirstOfEachEarlierOneAndSparesOtherOwners(t *testing.T) {
	config, s := Config{Directory: t.TempDir()}, state{}.addPairs(0, 1, 10)
	r := openRepository(t, config, "a", 1)
	openRepository(t, config, "b", 1).store(t, firstTime, time.Hour, s)
	var now time.Time
	for index := range 15 {
		now = firstTime.Add(time.Duration(index) * 8 * time.Hour)
		r.store(t, now, time.Hour, state{}.addPairs(index, 1, 10))
		testkit.RequireNoError(t, r.deleteExpired(t.Context(), now, 3*day))
	}
	// A cluster that was created anew has the same names.
	other := openRepository(t, config, "a", 2)
	other.store(t, now.Add(30*day), time.Hour, s)
	testkit.RequireNoError(t, other.deleteExpired(t.Context(), now.Add(30*day), day))
	stored, err := r.List(t.Context())
	var actual []string
	for _, backup := range stored {
		actual = append(actual, backup.FormatID()[4:11]+backup.Owner[:1])
	}
	if expected := []string{"0213T16a", "0114T16a", "0114T08a", "0114T00a", "0113T00a", "0112T00a", "0110T00b"}; err != nil || !slices.Equal(actual, expected) {
		t.Errorf("the backups are %v with the error %v, expected %v", actual, err, expected)
	}
	r.expectState(t, LatestID, state{}.addPairs(14, 1, 10))
	r.expectState(t, "20270110T003000Z_b-00000001", s)
}

func TestConfigNamesItsFault(t *testing.T) {
	for expected, config := range map[string]Config{
		"either directory or url": {Interval: time.Hour},
		"needs https":             {URL: "http://192.0.2.1/bucket"},
		"not of the form":         {URL: "s3://bucket/prefix"},
		"has a password":          {URL: "https://user:secret@192.0.2.1/bucket"},
		"less than 1m0s":          {Directory: "backups", Interval: time.Second},
		"must exist":              {Directory: filepath.Join(t.TempDir(), "unmounted")},
	} {
		if _, err := config.openBucket(t.Context()); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%+v has the error %v, expected %q", config, err, expected)
		}
	}
}
