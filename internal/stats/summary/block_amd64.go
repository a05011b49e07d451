//go:build !purego

package summary

import "golang.org/x/sys/cpu"

var hasVectorDecoder = cpu.X86.HasAVX512BW && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512VL &&
	cpu.X86.HasAVX512VBMI && cpu.X86.HasAVX512VBMI2 && cpu.X86.HasBMI2

// readNumbersVector is window.readNumbers with AVX-512, for an offset below maxVectorOffset. It returns 0 for
// a block that has an escape or over 128 bits of unary codes, which about 4% have. See journal/region-first.md.
//
//go:noescape
func readNumbersVector(w *window, offset, shift uint, numbers *[blockLength]uint64, length int) (end uint)

var hasBMIDecoder = cpu.X86.HasBMI1 && cpu.X86.HasBMI2 && cpu.X86.HasPOPCNT

// readNumbersBMI is readNumbersVector for processors without AVX-512. It needs one
// pass, where readNumbers needs two. See journal/decode-once.md.
//
//go:noescape
func readNumbersBMI(w *window, offset uint, codes *[escapeBucket]bucketCode, numbers *[blockLength]uint64, length int) (end uint)
