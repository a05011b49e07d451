package relaylink

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"testing"
)

func TestTagIsTheStandardHMAC(t *testing.T) {
	for length := range 300 {
		channel := Channel{key: sha256.Sum256([]byte{byte(length)})}
		data := bytes.Repeat([]byte{byte(length), 7}, length)[:length]
		mac := hmac.New(sha256.New, channel.key[:])
		mac.Write(append([]byte{'e', 0, 0, 0, 0, 0, 0, 1, 2}, data...))
		if actual, expected := channel.computeTag('e', 0x102, data), mac.Sum(nil)[:TagBytes]; !bytes.Equal(actual[:], expected) {
			t.Fatalf("the tag of %d bytes is %x, expected %x", length, actual, expected)
		}
	}
}
