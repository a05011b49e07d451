package segment

import (
	"os"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// alignmentBytes divides the address, the offset and the length of each write, as direct I/O requires.
// No write therefore touches a block that an earlier sync has covered.
var alignmentBytes = max(os.Getpagesize(), 4<<10)

const maxBufferBytes = 1 << 20

// allocateBuffer returns an aligned buffer for files of about fileBytes.
func allocateBuffer(fileBytes int64) []byte {
	size := alignSize(int(min(fileBytes, maxBufferBytes)))
	buffer := make([]byte, size+alignmentBytes)
	return buffer[-uintptr(unsafe.Pointer(&buffer[0]))%uintptr(alignmentBytes):][:size]
}

func alignSize(size int) int { return (size + alignmentBytes - 1) / alignmentBytes * alignmentBytes }

// writer appends to the newest file of one class.
type writer struct {
	file   vfs.File
	number uint64
	// size includes the first bufferedBytes of buffer.
	size          int64
	buffer        []byte
	bufferedBytes int
	needsSync     bool
}

func (w *writer) append(data []byte) error {
	w.needsSync = true
	for w.size += int64(len(data)); len(data) > 0; {
		if w.bufferedBytes == len(w.buffer) {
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
	paddedBytes := alignSize(w.bufferedBytes)
	clear(w.buffer[w.bufferedBytes:paddedBytes])
	w.size, w.bufferedBytes = w.size+int64(paddedBytes-w.bufferedBytes), 0
	_, err := w.file.Write(w.buffer[:paddedBytes])
	return err
}

func (w *writer) sync() error {
	if !w.needsSync {
		return nil
	}
	if err := w.flush(); err != nil {
		return err
	}
	w.needsSync = false
	return w.file.SyncData()
}
