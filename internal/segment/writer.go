package segment

import (
	"os"
	"sync"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// alignmentBytes divides the address, the offset and the length of each write, as direct I/O requires.
// No write therefore touches a block that an earlier sync has covered.
var alignmentBytes = max(os.Getpagesize(), 4<<10)

const writeBufferBytes = 2 << 20

var writeBuffers = sync.Pool{New: func() any {
	buffer := make([]byte, writeBufferBytes+alignmentBytes)
	start := int(-uintptr(unsafe.Pointer(&buffer[0])) % uintptr(alignmentBytes))
	return (*[writeBufferBytes]byte)(buffer[start:])
}}

// writer appends to the newest file of one class.
type writer struct {
	file   vfs.File
	number uint64
	// size includes the first bufferedBytes of buffer, which is nil if the whole file is synced.
	size          int64
	buffer        *[writeBufferBytes]byte
	bufferedBytes int
}

func (w *writer) append(data []byte) error {
	if w.buffer == nil {
		w.buffer = writeBuffers.Get().(*[writeBufferBytes]byte)
	}
	for w.size += int64(len(data)); len(data) > 0; {
		if w.bufferedBytes == writeBufferBytes {
			if err := w.flush(); err != nil {
				return err
			}
		}
		copiedBytes := copy(w.buffer[w.bufferedBytes:], data)
		w.bufferedBytes, data = w.bufferedBytes+copiedBytes, data[copiedBytes:]
	}
	return nil
}

// flush pads the buffered bytes with zeros, and writes them.
func (w *writer) flush() error {
	paddedBytes := (w.bufferedBytes + alignmentBytes - 1) / alignmentBytes * alignmentBytes
	clear(w.buffer[w.bufferedBytes:paddedBytes])
	w.size, w.bufferedBytes = w.size+int64(paddedBytes-w.bufferedBytes), 0
	_, err := w.file.Write(w.buffer[:paddedBytes])
	return err
}

func (w *writer) sync() error {
	if w.buffer == nil {
		return nil
	}
	if err := w.flush(); err != nil {
		return err
	}
	writeBuffers.Put(w.buffer)
	w.buffer = nil
	return w.file.SyncData()
}
