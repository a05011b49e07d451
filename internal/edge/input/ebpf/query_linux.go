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

// sendRequest takes the request's header, and then its attributes.
func (s *querySocket) sendRequest(messageType, flags int, parts ...nl.NetlinkRequestData) (err error) {
	if s.reply == nil {
		if s.descriptor, err = unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, s.protocol); err != nil {
			return os.NewSyscallError("socket", err)
		}
		s.reply = make([]byte, replyBufferBytes)
	}
	request := nl.NewNetlinkRequest(messageType, flags)
	request.Data = parts
	_, err = unix.Write(s.descriptor, request.Serialize())
	return os.NewSyscallError("write", err)
}

// receiveMessages returns the messages of one datagram that precede the reply's end. They are valid until the next call.
func (s *querySocket) receiveMessages() (messages []syscall.NetlinkMessage, isLast bool, err error) {
	// The kernel queues a datagram during the write, and each further one of a dump during the read of the last.
	length, _, err := unix.Recvfrom(s.descriptor, s.reply, unix.MSG_DONTWAIT)
	if err != nil {
		return nil, false, os.NewSyscallError("recvfrom", err)
	}
	if messages, err = syscall.ParseNetlinkMessage(s.reply[:length]); err != nil || len(messages) == 0 {
		return nil, false, errors.Join(fmt.Errorf("the netlink reply of %d bytes has no whole message", length), err)
	}
	last := messages[len(messages)-1]
	if last.Header.Type != unix.NLMSG_ERROR && last.Header.Type != unix.NLMSG_DONE {
		return messages, last.Header.Flags&unix.NLM_F_MULTI == 0, nil
	}
	// Both of those messages start with 0 or a negative error number.
	if errno := unix.Errno(-int32(binary.NativeEndian.Uint32(last.Data))); errno != 0 {
		return nil, true, errno
	}
	return messages[:len(messages)-1], true, nil
}

// query returns the payload of the first message of the reply, which is valid until the next call. It is nil for an empty dump.
func (s *querySocket) query(messageType, flags int, parts ...nl.NetlinkRequestData) ([]byte, error) {
	var messages []syscall.NetlinkMessage
	isLast, err := false, s.sendRequest(messageType, flags, parts...)
	if err == nil {
		messages, isLast, err = s.receiveMessages()
	}
	if !isLast {
		s.close() // The next call must not read the rest of this reply.
	}
	if len(messages) == 0 {
		return nil, err
	}
	return messages[0].Data, nil
}

// dumpMessages calls visit with the payload of each message of a dump. Its error may be netlink.ErrDumpInterrupted.
func (s *querySocket) dumpMessages(messageType int, request nl.NetlinkRequestData, visit func([]byte)) error {
	var interruption error
	err := s.sendRequest(messageType, unix.NLM_F_DUMP, request)
	for isLast := false; err == nil && !isLast; {
		var messages []syscall.NetlinkMessage
		messages, isLast, err = s.receiveMessages()
		for _, message := range messages {
			if visit(message.Data); message.Header.Flags&unix.NLM_F_DUMP_INTR != 0 {
				interruption = nl.ErrDumpInterrupted
			}
		}
	}
	if err != nil {
		s.close()
		return err
	}
	return interruption
}

// readLinkAttribute returns the value at a path of nested attribute types, or nil if the interface has none.
func (s *querySocket) readLinkAttribute(interfaceIndex int, path ...uint16) ([]byte, error) {
	// The statistics of IPv6 are sums over all CPUs, and most of the query's time.
	const skipStatistics = 1 << 3 // RTEXT_FILTER_SKIP_STATS
	var mask uint32
	if path[0] != unix.IFLA_STATS64 {
		mask = skipStatistics
	}
	header := &nl.IfInfomsg{IfInfomsg: unix.IfInfomsg{Index: int32(interfaceIndex)}}
	message, err := s.query(unix.RTM_GETLINK, 0, header, nl.NewRtAttr(unix.IFLA_EXT_MASK, nl.Uint32Attr(mask)))
	if err != nil || len(message) < unix.SizeofIfInfomsg {
		return nil, err
	}
	return findAttribute(message[unix.SizeofIfInfomsg:], path...), nil
}

// findAttribute returns the value at a path of nested attribute types, or nil if attributes has none.
func findAttribute(attributes []byte, path ...uint16) []byte {
	for len(path) > 0 {
		if len(attributes) < unix.SizeofRtAttr {
			return nil
		}
		length, attributeType := int(binary.NativeEndian.Uint16(attributes)), binary.NativeEndian.Uint16(attributes[2:])
		switch {
		case length < unix.SizeofRtAttr || length > len(attributes):
			return nil
		case attributeType&nl.NLA_TYPE_MASK == path[0]:
			attributes, path = attributes[unix.SizeofRtAttr:length], path[1:]
		default:
			attributes = attributes[min((length+unix.RTA_ALIGNTO-1)&^(unix.RTA_ALIGNTO-1), len(attributes)):]
		}
	}
	return attributes
}

func (s *querySocket) close() {
	if s.reply != nil {
		_ = unix.Close(s.descriptor) // A netlink socket has no unwritten data.
		s.reply = nil
	}
}
