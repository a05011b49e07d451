package network

import (
	"net"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/testkit"
)

// The test repeats itself in a process with its own network namespace, since package net probes 127.0.0.1 only once.
func TestWildcardAcceptsBothFamiliesWithoutIPv4Loopback(t *testing.T) {
	const variable = "SKETCHMON_TEST_IN_NAMESPACE"
	ip := testkit.FindProgram(t, "ip")
	if os.Getenv(variable) == "" {
		if os.Geteuid() != 0 {
			testkit.SkipUnlessRequired(t, "a network namespace needs root")
		}
		command := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), variable+"=1")
		command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	for _, arguments := range [][]string{
		{"link", "set", "lo", "up"}, {"address", "del", "127.0.0.1/8", "dev", "lo"}, {"address", "add", "192.0.2.1/32", "dev", "lo"},
	} {
		testkit.RequireNoError(t, exec.Command(ip, arguments...).Run())
	}
	listener, err := ListenTCP(":7700")
	testkit.RequireNoError(t, err)
	defer listener.Close()
	socket, err := ListenUDP("[::]:7700")
	testkit.RequireNoError(t, err)
	defer socket.Close()
	testkit.RequireNoError(t, socket.SetReadDeadline(time.Now().Add(time.Minute)))
	for _, address := range []string{"[::1]:7700", "192.0.2.1:7700"} {
		for _, protocol := range []string{"tcp", "udp"} {
			connection, err := net.Dial(protocol, address)
			testkit.RequireNoError(t, err)
			defer connection.Close()
			_, err = connection.Write([]byte{1})
			testkit.RequireNoError(t, err)
		}
		_, _, err := socket.ReadFrom(make([]byte, 1))
		testkit.RequireNoError(t, err)
	}
}
