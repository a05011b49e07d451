#include "textflag.h"

// func prefetch(base unsafe.Pointer, offsets []uint32, mask uint32, shift uint8)
TEXT ·prefetch(SB), NOSPLIT, $0-37
	MOVQ    base+0(FP), DI
	MOVQ    offsets_base+8(FP), SI
	MOVQ    offsets_len+16(FP), BX
	MOVL    mask+32(FP), DX
	MOVBLZX shift+36(FP), CX
	LEAQ    (SI)(BX*4), SI
	NEGQ    BX
	JZ      done

next:
	MOVL       (SI)(BX*4), AX
	ANDL       DX, AX
	SHLQ       CX, AX
	PREFETCHT0 (DI)(AX*1)
	INCQ       BX
	JNZ        next

done:
	RET
