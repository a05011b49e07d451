package store

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/catalog"
)

func TestRepeatedUploadSkipsTheStoredChunks(t *testing.T) {
	s := newTestStore(t, 0)
	encoded := bytes.Repeat([]byte{1, 2, 3}, customerMapChunkBytes)
	commands := EncodeCustomerMap(7, encoded)
	s.execute(commands[0])
	s.execute(EncodeCustomerMapChunk(7, 2, []byte("other content")))
	actual, err := s.EncodeAbsentChunks(7, encoded)
	if err != nil || !slices.EqualFunc(actual, commands[1:], bytes.Equal) {
		t.Errorf("the repeat has %d commands and the error %v, expected the last 2 of 3", len(actual), err)
	}
}

// Two members upload one chunk with fragments of changing sizes, and each command is applied after the other member's.
func TestConcurrentFragmentsStoreTheirChunk(t *testing.T) {
	s := newVersionedStore(t, 0, catalog.FifthFeatureVersion)
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		chunk := make([]byte, 1000)
		for index := range chunk {
			chunk[index] = byte(random.Uint32())
		}
		var pending [2][]byte
		for step := 0; step == 0 || pending[0] != nil || pending[1] != nil; step++ {
			if pending[step%2] != nil {
				s.check(s.execute(pending[step%2]).Err)
			}
			maxBytes := 1 + random.IntN(300)
			command, err := s.EncodeNextFragment(EncodeCustomerMapChunk(7, seed, chunk), maxBytes)
			if pending[step%2] = command; err != nil || len(command) > 1+chunkKeyBytes+maxBytes || step > 200 {
				t.Fatalf("seed %d: command %d has %d bytes, %v, expected a fragment of %d", seed, step, len(command), err, maxBytes)
			}
		}
		if stored, err := s.ReadCustomerMapChunk(7, seed); !bytes.Equal(stored, chunk) {
			t.Errorf("seed %d: the stored chunk has %d other bytes, %v", seed, len(stored), err)
		}
	}
}

func TestChunkIsWholeBeforeTheFifthFeatureVersion(t *testing.T) {
	expected := EncodeCustomerMapChunk(7, 0, make([]byte, 1000))
	if actual, err := newVersionedStore(t, 0, catalog.FourthFeatureVersion).EncodeNextFragment(expected, 100); !bytes.Equal(actual, expected) {
		t.Errorf("the command has %d bytes, %v, expected the whole chunk", len(actual), err)
	}
}
