package store

import (
	"bytes"
	"slices"
	"testing"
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
