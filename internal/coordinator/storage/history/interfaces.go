package history

import (
	"cmp"
	"encoding/binary"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/rivermark/sketchmon/internal/pebbleread"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// interfaceNameTag is the second byte of the keys of interface names. It differs from every level.
const interfaceNameTag = 0x48

// maxStoredNameCount limits storedNames.
const maxStoredNameCount = 1 << 20

// buildInterfaceNameKey ends with a zero byte, because a key of 10 bytes is a period's marker.
func buildInterfaceNameKey(edge traffic.EdgeID, value uint32) []byte {
	return append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32([]byte{KeyPrefix, interfaceNameTag}, uint32(edge)), value), 0)
}

// ReadInterfaceName returns the name of the interface of edge that has value, or "" unless a recorded epoch had it.
func ReadInterfaceName(db pebble.Reader, edge traffic.EdgeID, value uint32) (string, error) {
	name := &wrapperspb.StringValue{}
	_, err := pebbleread.ReadMessage(db, buildInterfaceNameKey(edge, value), name)
	return name.GetValue(), err
}

// ScanInterfaceNames calls visit for each interface that a recorded epoch has had, until that returns false.
func ScanInterfaceNames(db pebble.Reader, visit func(edge traffic.EdgeID, name string) bool) (err error) {
	prefix := []byte{KeyPrefix, interfaceNameTag}
	iterator, err := db.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: []byte{KeyPrefix, interfaceNameTag + 1}})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	name := &wrapperspb.StringValue{}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err = cmp.Or(err, proto.Unmarshal(value, name)); err != nil || !visit(traffic.EdgeID(binary.BigEndian.Uint32(iterator.Key()[len(prefix):])), name.GetValue()) {
			return err
		}
	}
	return nil
}

// HasEpoch reports whether db retains the record of epoch by itself. It then has the names of that record's interfaces.
func HasEpoch(db pebble.Reader, epoch traffic.Epoch) (bool, error) {
	marker, err := readMarker(db, findPeriod(epochLevel, epoch))
	return marker != nil, err
}

// storedNames spares a Writer the reads of the names that it has found in the store. It is safe for concurrent use.
type storedNames struct {
	mutex sync.Mutex
	// isStored is indexed by the edge's ID and the interface's value.
	isStored map[[2]uint32]bool
}

// recordInterfaceNames adds to the command the names in source that the store lacks.
func (u *update) recordInterfaceNames(source Source) (err error) {
	if u.Policy == nil {
		return nil
	}
	names := &u.writer.storedNames
	names.mutex.Lock()
	defer names.mutex.Unlock()
	if names.isStored == nil || len(names.isStored) > maxStoredNameCount {
		names.isStored = map[[2]uint32]bool{}
	}
	source.ScanInterfaceNames(func(edge traffic.EdgeID, name string) {
		value := traffic.EncodeInterface(name)
		if err != nil || names.isStored[[2]uint32{uint32(edge), value}] {
			return
		}
		// Only a later read shows that this command has been applied.
		var stored string
		if stored, err = ReadInterfaceName(u.db, edge, value); stored != "" {
			names.isStored[[2]uint32{uint32(edge), value}] = true
		} else if err == nil {
			// A fleet's names appear together when its upgrade finishes.
			err = errors.Join(u.command.setMessage(buildInterfaceNameKey(edge, value), wrapperspb.String(name)), u.submitIfFull())
		}
	})
	return err
}
