//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// func prefetchBlock(block *[blockWords]uint64)
TEXT ·prefetchBlock(SB), NOSPLIT, $0-8
	MOVQ block+0(FP), AX
	LEAQ const_blockBytes(AX), BX

line:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JCS        line
	RET
