// Command filler adds keys that no coordinator reads to the state of a stopped one, as a stand-in for history.
// Each MiB has the same keys and values in every state. bench/member-faults uses it.
package main

import (
	"encoding/binary"
	"errors"
	"flag"
	"log"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2"
)

// valueBytes is about the size of a block of history.
const keyPrefix, valueBytes = 0xf0, 4 << 10

func main() {
	firstMiB := flag.Uint64("first", 0, "index of the first MiB")
	sizeMiB := flag.Uint64("size", 1024, "number of MiB")
	flag.Parse()
	if err := fillState(flag.Arg(0), *firstMiB<<20/valueBytes, *sizeMiB<<20/valueBytes); err != nil {
		log.Fatal(err)
	}
}

func fillState(directory string, firstIndex, valueCount uint64) error {
	options := &pebble.Options{ErrorIfNotExists: true, DisableWAL: true, MemTableSize: 64 << 20, FormatMajorVersion: pebble.FormatValueSeparation}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 256, MaxBlobReferenceDepth: 100}
	}
	db, err := pebble.Open(directory, options)
	if err != nil {
		return err
	}
	value := make([]byte, valueBytes)
	for index := firstIndex; index < firstIndex+valueCount && err == nil; index++ {
		var seed [32]byte
		binary.BigEndian.PutUint64(seed[:], index)
		_, _ = rand.NewChaCha8(seed).Read(value) // It never fails.
		err = db.Set(append([]byte{keyPrefix}, seed[:8]...), value, pebble.NoSync)
	}
	return errors.Join(err, db.Flush(), db.Close())
}
