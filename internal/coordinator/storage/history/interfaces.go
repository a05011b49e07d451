package history

import (
	"encoding/binary"
	"sync"

	"github.com/cockroachdb/pebble/v2"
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
			err = u.command.setMessage(buildInterfaceNameKey(edge, value), wrapperspb.String(name))
		}
	})
	return err
}
