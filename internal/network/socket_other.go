//go:build !linux

package network

import "errors"

func selectBBR(uintptr) {}

func limitUnsentBytes(uintptr) {}

func acceptIPv4(uintptr) error { return errors.ErrUnsupported }
