package ebpf

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"syscall"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// replyBufferBytes is the size of the netlink library's receive buffer.
const replyBufferBytes = 64 << 10

// querySocket is a netlink socket for a request that is repeated in every epoch. The library opens a socket
// and allocates a buffer for each request. See journal/edge-cpu-with-rows.md. Only protocol must be set before use.
type querySocket struct {
	protocol int
	// descriptor is valid unless reply is nil.
	descriptor int
	reply      []byte
}

// query returns the payload of the first message of the reply, which is valid until the next call. It is nil for an empty dump.
func (s *querySocket) query(messageType, flags int, request nl.NetlinkRequestData) (payload []byte, err error) {
	if s.reply == nil {
		if s.descriptor, err = unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, s.protocol); err != nil {
			return nil, os.NewSyscallError("socket", err)
		}
		s.reply = make([]byte, replyBufferBytes)
	}
	payload, err = s.exchangeMessages(messageType, flags, request)
	// The next call must not read the rest of this reply.
	if err != nil || payload != nil && flags&unix.NLM_F_DUMP != 0 {
		s.close()
	}
	return payload, err
}

func (s *querySocket) exchangeMessages(messageType, flags int, data nl.NetlinkRequestData) ([]byte, error) {
	request := nl.NewNetlinkRequest(messageType, flags)
	request.AddData(data)
	if _, err := unix.Write(s.descriptor, request.Serialize()); err != nil {
		return nil, os.NewSyscallError("write", err)
	}
	// The kernel queues the reply during the write.
	length, _, err := unix.Recvfrom(s.descriptor, s.reply, unix.MSG_DONTWAIT)
	if err != nil {
		return nil, os.NewSyscallError("recvfrom", err)
	}
	messages, err := syscall.ParseNetlinkMessage(s.reply[:length])
	if err != nil || len(messages) == 0 {
		return nil, errors.Join(fmt.Errorf("the netlink reply of %d bytes has no whole message", length), err)
	}
	first := messages[0]
	if first.Header.Type != unix.NLMSG_ERROR && first.Header.Type != unix.NLMSG_DONE {
		return first.Data, nil
	}
	// Both of those messages start with 0 or a negative error number.
	if errno := unix.Errno(-int32(binary.NativeEndian.Uint32(first.Data))); errno != 0 {
		return nil, errno
	}
	return nil, nil
}

// readLinkAttribute returns the value at a path of nested attribute types, or nil if the interface has none.
func (s *querySocket) readLinkAttribute(interfaceIndex int, path ...uint16) ([]byte, error) {
	message, err := s.query(unix.RTM_GETLINK, 0, &nl.IfInfomsg{IfInfomsg: unix.IfInfomsg{Index: int32(interfaceIndex)}})
	if err != nil || len(message) < unix.SizeofIfInfomsg {
		return nil, err
	}
	value := message[unix.SizeofIfInfomsg:]
	for _, attributeType := range path {
		attributes, err := nl.ParseRouteAttr(value)
		if err != nil {
			return nil, err
		}
		value = nil
		for _, attribute := range attributes {
			if attribute.Attr.Type == attributeType {
				value = attribute.Value
			}
		}
	}
	return value, nil
}

func (s *querySocket) close() {
	if s.reply != nil {
		_ = unix.Close(s.descriptor) // A netlink socket has no unwritten data.
		s.reply = nil
	}
}
