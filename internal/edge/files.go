package edge

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rivermark/sketchmon/internal/setup/configfile"
	"github.com/rivermark/sketchmon/internal/wait"
)

// writeChecksummedFile replaces the file at path with the CRC-32 of data, followed by data.
func writeChecksummedFile(path string, data []byte) error {
	return configfile.WriteFile(path, prependChecksum(data))
}

func prependChecksum(data []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(nil, crc32.ChecksumIEEE(data)), data...)
}

// pageBytes is the unit in which the kernel writes a file.
const pageBytes = 4096

// pageFile is a checksummed file of JSON that changes often. While that fits in one page, it is padded with spaces and
// overwritten, which needs one sync and no change of metadata. A power loss inside that write can fail the checksum.
type pageFile struct {
	path string
	// file is nil unless the file has exactly one page.
	file *os.File
}

func (f *pageFile) writeJSON(data []byte) error {
	paddingBytes := pageBytes - crc32.Size - len(data)
	data = append(data, bytes.Repeat([]byte{' '}, max(paddingBytes, 0))...)
	if f.file != nil && paddingBytes >= 0 {
		if _, err := f.file.WriteAt(prependChecksum(data), 0); err == nil {
			return nil
		}
	}
	f.close()
	err := writeChecksummedFile(f.path, data)
	if err == nil && paddingBytes >= 0 {
		f.file, _ = os.OpenFile(f.path, os.O_WRONLY|unix.O_DSYNC, 0) // After a failure, the next call replaces the file again.
	}
	return err
}

func (f *pageFile) close() {
	if f.file != nil {
		_ = f.file.Close() // Each write was synced.
		f.file = nil
	}
}

// readFileWithin is os.ReadFile that fails with wait.ErrTimeout after timeout.
func readFileWithin(path string, timeout time.Duration) ([]byte, error) {
	return wait.StartCall(func() ([]byte, error) { return os.ReadFile(path) }).WaitFor(timeout)
}

// readChecksummedFile returns the data of writeChecksummedFile. It waits for at most DiskTimeout.
func readChecksummedFile(path string) ([]byte, error) {
	return removeChecksum(readFileWithin(path, DiskTimeout))
}

// loadChecksummedFile passes the data of writeChecksummedFile, or an error, to apply. If that takes over
// DiskTimeout, it returns false, and apply runs on another goroutine once the disk has responded.
func loadChecksummedFile(path string, apply func(data []byte, err error)) (isDone bool) {
	return wait.RunWithin(DiskTimeout, func() error {
		apply(removeChecksum(os.ReadFile(path)))
		return nil
	}) == nil
}

// removeChecksum takes the results of reading a file of writeChecksummedFile, and returns its data.
func removeChecksum(data []byte, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	if len(data) < crc32.Size || binary.LittleEndian.Uint32(data) != crc32.ChecksumIEEE(data[crc32.Size:]) {
		return nil, errors.New("checksum mismatch")
	}
	return data[crc32.Size:], nil
}
