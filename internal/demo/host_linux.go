package demo

import "syscall"

// newChildAttributes keeps a terminal's SIGINT from the child, so that the demo stops
// its children in order, and ends the child if the demo is killed.
func newChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// readMemoryBytes returns the machine's memory, or 0 if it is unknown.
func readMemoryBytes() uint64 {
	var info syscall.Sysinfo_t
	if syscall.Sysinfo(&info) != nil {
		return 0
	}
	return info.Totalram * uint64(info.Unit)
}
