// Command spoolwriter fills an edge's spool with summaries of past epochs, and prints their size in bytes.
// Each counts one packet to port 443 from each of -prefixes source prefixes.
package main

import (
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net/netip"

	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/edge/spool"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

var (
	credentialFile = flag.String("credential", "", "the edge's credential")
	dataDirectory  = flag.String("data-directory", "", "the edge's data directory, which must exist")
	firstEpoch     = flag.Uint64("first-epoch", 0, "the first epoch")
	epochCount     = flag.Uint64("epochs", 1, "the number of epochs")
	prefixCount    = flag.Uint64("prefixes", 1, "the source prefixes of each summary")
)

func main() {
	flag.Parse()
	if err := writeSpool(); err != nil {
		log.Fatal(err)
	}
}

func writeSpool() error {
	edge, err := credential.Load(*credentialFile)
	if err != nil {
		return err
	}
	file, err := spool.Open(*dataDirectory, 256<<20)
	if err != nil {
		return err
	}
	// The version, the directions, the edge and the epoch take one byte each here.
	template, byteCount := sealTemplate(), 0
	for epoch := *firstEpoch; epoch < *firstEpoch+*epochCount && err == nil; epoch++ {
		encoded := binary.AppendUvarint(binary.AppendUvarint(template[:2:2], uint64(edge.EdgeID)), epoch)
		encoded = append(encoded, template[4:]...)
		byteCount += len(encoded)
		_, err = file.Add(traffic.Epoch(epoch), encoded)
	}
	fmt.Println(byteCount)
	return errors.Join(err, file.Close())
}

// sealTemplate returns the same bytes in each run: a summary of edge 1 and epoch 1.
func sealTemplate() []byte {
	random := rand.New(rand.NewPCG(1, 2))
	schema := sketch.Schema{Kind: traffic.SketchKeyed, Dimensions: traffic.DefaultDimensions()}
	var recorder meter.Recorder
	recorder.Reset(meter.Settings{Epoch: 1, Probability: 1, Schema: schema}, 1)
	for range *prefixCount {
		var address [16]byte
		binary.BigEndian.PutUint64(address[:], 1<<61|random.Uint64()>>3)
		length := 64 + random.Uint64N(1400)
		recorder.Add(traffic.Sample{SrcPrefix: traffic.EncodePrefix(netip.AddrFrom16(address)), DstPort: traffic.EncodePort(443), Bytes: length, Count: 1})
		recorder.PacketCount++
		recorder.ByteCount += length
	}
	return summary.Seal(summary.Options{Edge: 1, Schema: schema, ByteLimit: summary.MaxBytes}, recorder.Measure(), random)
}
