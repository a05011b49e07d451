//go:build !linux

package demo

import "syscall"

func newChildAttributes() *syscall.SysProcAttr { return nil }

func readMemoryBytes() uint64 { return 0 }
