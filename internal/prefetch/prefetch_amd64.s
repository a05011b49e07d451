#include "textflag.h"

// func prefetchElements(base unsafe.Pointer, size uintptr, indexes []uint32, mask uint32)
TEXT ·prefetchElements(SB), NOSPLIT, $0-44
	MOVQ base+0(FP), DI
	MOVQ size+8(FP), CX
	MOVQ indexes_base+16(FP), SI
	MOVQ indexes_len+24(FP), BX
	MOVL mask+40(FP), DX

	// BX counts from -len(indexes) up to 0.
	LEAQ (SI)(BX*4), SI
	NEGQ BX
	JZ   done

next:
	MOVL       (SI)(BX*4), AX
	ANDL       DX, AX
	IMULQ      CX, AX
	PREFETCHT0 (DI)(AX*1)
	INCQ       BX
	JNZ        next

done:
	RET

// func prefetchBytes(data *byte)
TEXT ·prefetchBytes(SB), NOSPLIT, $0-8
	MOVQ       data+0(FP), AX
	PREFETCHT0 (AX)
	PREFETCHT0 63(AX)
	RET
