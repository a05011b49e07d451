package relaylink

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

func TestBatchKeepsItsFramesAndSendsRepeatedBytesOnce(t *testing.T) {
	codec, repeated := NewCodec(1), bytes.Join([][]byte{NewNonce(), NewNonce(), NewNonce(), NewNonce()}, nil)
	var frames []*ingestpb.RelayFrame
	for id := range uint64(100) {
		b := &ingestpb.RelayBundle{Id: id, Tables: []byte{byte(id)}, Records: [][]byte{repeated, repeated}, ChannelIds: []uint64{1, 2}, Tags: repeated}
		frames = append(frames, NewMessageFrame(id, repeated), &ingestpb.RelayFrame{Content: &ingestpb.RelayFrame_Bundle{Bundle: b}})
	}
	for _, frameCount := range []int{2, len(frames)} {
		expected := proto.CloneOf(&ingestpb.RelayBatch{Frames: frames[:frameCount]})
		batch := codec.BuildBatch(frames[:frameCount])
		actual, err := codec.ListFrames(batch)
		testkit.RequireNoError(t, err)
		if !proto.Equal(&ingestpb.RelayBatch{Frames: actual}, expected) || proto.Size(batch) > 2000 {
			t.Errorf("%d frames of %d bytes became %d other frames, or took %d bytes", frameCount, proto.Size(expected), len(actual), proto.Size(batch))
		}
	}
}

func TestListFramesRefusesADamagedOrOversizedBatch(t *testing.T) {
	codec := NewCodec(1)
	oversized := codec.BuildBatch([]*ingestpb.RelayFrame{NewMessageFrame(1, make([]byte, MaxBatchBytes))})
	for _, batch := range []*ingestpb.RelayBatch{oversized, {CompressedBatch: []byte("damaged")}} {
		if _, err := codec.ListFrames(batch); err == nil {
			t.Errorf("a batch of %d bytes was accepted", proto.Size(batch))
		}
	}
}
