package standalone

import "syscall"

// newChildAttributes keeps Ctrl-C from the edge, which must stop before the coordinator, and stops the edge if this process is killed.
func newChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
}
