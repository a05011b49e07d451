package relaylink

import (
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// The edges of a site repeat each other's headers, large keys and calls, and get the same key lists
// and tables. A batch is therefore compressed as a whole, and each edge's tag still covers its own bytes.
const (
	// minCompressedBytes leaves out pings and single messages.
	minCompressedBytes = 1 << 10
	// windowBytes covers a key list, or the records of a bundle.
	windowBytes = 512 << 10
)

// Codec compresses batches. It is safe for concurrent use, and runs no goroutine.
type Codec struct {
	// MinBytes is the size from which BuildBatch compresses.
	MinBytes int
	// A process without relays never allocates these.
	getEncoder func() *zstd.Encoder
	getDecoder func() *zstd.Decoder
}

// NewCodec returns a Codec that compresses concurrency batches at a time, and decompresses as many.
func NewCodec(concurrency int) *Codec {
	// The constructors fail only for invalid options.
	return &Codec{
		MinBytes: minCompressedBytes,
		getEncoder: sync.OnceValue(func() *zstd.Encoder {
			encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(concurrency),
				zstd.WithWindowSize(windowBytes), zstd.WithEncoderCRC(false), zstd.WithLowerEncoderMem(true))
			return encoder
		}),
		getDecoder: sync.OnceValue(func() *zstd.Decoder {
			decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(concurrency), zstd.WithDecoderMaxMemory(MaxBatchBytes))
			return decoder
		}),
	}
}

// BuildBatch returns the batch that has frames, which it may alias. A site's tables are incompressible, and stay outside the compressed part.
func (c *Codec) BuildBatch(frames []*ingestpb.RelayFrame) *ingestpb.RelayBatch {
	plain, batch := &ingestpb.RelayBatch{Frames: make([]*ingestpb.RelayFrame, len(frames))}, &ingestpb.RelayBatch{}
	for index, frame := range frames {
		if b := frame.GetBundle(); b != nil {
			batch.BundleTables = append(batch.BundleTables, b.GetTables())
			frame = &ingestpb.RelayFrame{Content: &ingestpb.RelayFrame_Bundle{Bundle: &ingestpb.RelayBundle{Id: b.GetId(), Records: b.GetRecords(), ChannelIds: b.GetChannelIds(), Tags: b.GetTags()}}}
		}
		plain.Frames[index] = frame
	}
	if proto.Size(plain) >= c.MinBytes {
		// After an error, sending the frames fails with the same one.
		if encoded, err := proto.Marshal(plain); err == nil {
			batch.CompressedBatch = c.getEncoder().EncodeAll(encoded, nil)
			return batch
		}
	}
	return &ingestpb.RelayBatch{Frames: frames}
}

// ListFrames reverses BuildBatch for an untrusted batch.
func (c *Codec) ListFrames(batch *ingestpb.RelayBatch) ([]*ingestpb.RelayFrame, error) {
	if len(batch.GetCompressedBatch()) == 0 {
		return batch.GetFrames(), nil
	}
	plain, tables := &ingestpb.RelayBatch{}, batch.GetBundleTables()
	encoded, err := c.getDecoder().DecodeAll(batch.GetCompressedBatch(), nil)
	if err == nil {
		err = proto.Unmarshal(encoded, plain)
	}
	if err != nil {
		return nil, fmt.Errorf("decompress a batch of %d bytes into at most %d: %w", len(batch.GetCompressedBatch()), MaxBatchBytes, err)
	}
	for _, frame := range plain.GetFrames() {
		if b := frame.GetBundle(); b != nil && len(tables) > 0 {
			b.Tables, tables = tables[0], tables[1:]
		}
	}
	return plain.GetFrames(), nil
}
