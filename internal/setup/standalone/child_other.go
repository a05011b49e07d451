//go:build !linux

package standalone

import "syscall"

func newChildAttributes() *syscall.SysProcAttr { return nil }
