package inputtest

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/rivermark/sketchmon/internal/testkit"
)

// namespaceVariable is set in a test process that has its own network namespace.
const namespaceVariable = "SKETCHMON_TEST_NAMESPACE"

// RunInNamespace runs the tests in new network and mount namespaces, if the process may create
// them, and returns the exit code. Only the loopback interface exists there.
func RunInNamespace(m *testing.M) int {
	if _, err := exec.LookPath("ip"); err != nil || os.Getenv(namespaceVariable) != "" {
		return m.Run()
	}
	// Without IPv6 addresses, a new interface sends no packets of its own.
	const setup = `echo 1 2>/dev/null >/proc/sys/net/ipv6/conf/default/disable_ipv6; ip link set lo up && exec "$@"`
	child := exec.Command("sh", append([]string{"-c", setup, "sh"}, os.Args...)...)
	child.Env = append(os.Environ(), namespaceVariable+"=1")
	child.Stdin = os.Stdin
	child.Stdout = os.Stdout
	child.Stderr = os.Stderr
	child.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	if err := child.Run(); errors.Is(err, os.ErrPermission) {
		return m.Run()
	}
	return child.ProcessState.ExitCode()
}

// RequireNamespace calls testkit.SkipUnlessRequired unless RunInNamespace created a namespace.
func RequireNamespace(t testing.TB) {
	t.Helper()
	if os.Getenv(namespaceVariable) == "" {
		testkit.SkipUnlessRequired(t, "requires root and iproute2, to create a network namespace")
	}
}

// RunIP runs the ip command with the given space-separated arguments.
func RunIP(t testing.TB, format string, values ...any) {
	t.Helper()
	RequireNamespace(t)
	arguments := fmt.Sprintf(format, values...)
	if output, err := exec.Command("ip", strings.Fields(arguments)...).CombinedOutput(); err != nil {
		t.Fatalf("ip %s: %v: %s", arguments, err, output)
	}
}

// MountBPFFileSystem returns the root of an empty BPF file system, which lasts until the test ends.
func MountBPFFileSystem(t testing.TB) string {
	t.Helper()
	RequireNamespace(t)
	directory := t.TempDir()
	if err := unix.Mount("bpf", directory, "bpf", 0, ""); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = unix.Unmount(directory, unix.MNT_DETACH) }) // The test may have unmounted it.
	return directory
}

// CreateVethPair creates two connected interfaces that last until the test ends.
func CreateVethPair(t testing.TB, name, peer string) {
	t.Helper()
	RunIP(t, "link add %s type veth peer name %s", name, peer)
	t.Cleanup(func() { _ = exec.Command("ip", "link", "delete", name).Run() }) // The test may have deleted it.
	RunIP(t, "link set %s up", name)
	RunIP(t, "link set %s up", peer)
	// The first end drops its frames until the kernel's link watcher has noticed the carrier. A request for one link runs that at once.
	RunIP(t, "link show %s", name)
	testkit.WaitUntil(t, func() error {
		device, err := net.InterfaceByName(name)
		if err == nil && device.Flags&net.FlagRunning == 0 {
			err = fmt.Errorf("interface %s has the flags %s, expected running", name, device.Flags)
		}
		return err
	})
}

// OpenPacketSocket returns a socket that sends each written frame out of the named interface.
func OpenPacketSocket(t testing.TB, name string) *os.File {
	t.Helper()
	device, err := net.InterfaceByName(name)
	if err != nil {
		t.Fatal(err)
	}
	socket, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	file := os.NewFile(uintptr(socket), name)
	t.Cleanup(func() { file.Close() })
	if err := unix.Bind(socket, &unix.SockaddrLinklayer{Ifindex: device.Index}); err != nil {
		t.Fatal(err)
	}
	return file
}

// SendFrames writes frame to socket frameCount times.
func SendFrames(t testing.TB, socket *os.File, frame []byte, frameCount int) {
	t.Helper()
	for range frameCount {
		if _, err := socket.Write(frame); err != nil {
			t.Fatal(err)
		}
	}
}
