//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// byteIndexes has the bytes 0 to 63.
DATA byteIndexes<>+0(SB)/8, $0x0706050403020100
DATA byteIndexes<>+8(SB)/8, $0x0f0e0d0c0b0a0908
DATA byteIndexes<>+16(SB)/8, $0x1716151413121110
DATA byteIndexes<>+24(SB)/8, $0x1f1e1d1c1b1a1918
DATA byteIndexes<>+32(SB)/8, $0x2726252423222120
DATA byteIndexes<>+40(SB)/8, $0x2f2e2d2c2b2a2928
DATA byteIndexes<>+48(SB)/8, $0x3736353433323130
DATA byteIndexes<>+56(SB)/8, $0x3f3e3d3c3b3a3938
GLOBL byteIndexes<>(SB), RODATA|NOPTR, $64

#define BROADCAST(value, vector) MOVQ $value, AX; VPBROADCASTQ AX, vector

// READ_GROUP sets the 8 numbers from index 8*group on. Their fields span at most 57 bytes, so one
// load has them all, and a permutation gives each lane the 8 bytes in which its field starts.
#define READ_GROUP(group) \
	MOVWLZX        (16*group)(SP), AX      \
	SHRL           $3, AX                  \
	VPBROADCASTB   AX, Z0                  \
	VPMOVZXWQ      (16*group)(SP), Z1      \
	VPMULTISHIFTQB Z1, Z10, Z2             \
	VPSUBB         Z0, Z2, Z2              \
	VPADDB         Z11, Z2, Z2             \
	VPERMB         (SI)(AX*1), Z2, Z2      \
	VPANDQ         Z12, Z1, Z1             \
	VPSRLVQ        Z1, Z2, Z2              \
	VPMOVZXWQ      (64+16*group)(SP), Z3   \
	VPSLLVQ        Z3, Z13, Z3             \
	VPSUBQ         Z13, Z3, Z4             \
	VPANDQ         Z4, Z2, Z2              \
	VPORQ          Z3, Z2, K3, Z2          \
	KSHIFTRD       $8, K3, K3              \
	VMOVDQU64      Z2, (64*group)(DI)

// func readNumbersVector(w *window, offset, shift uint, numbers *[blockLength]uint64, length int) (end uint)
//
// The frame has each field's bit offset from SI, and then each field's width, in 16 bits.
TEXT ·readNumbersVector(SB), NOSPLIT, $128-48
	MOVQ w+0(FP), SI
	MOVQ offset+8(FP), R13
	MOVQ numbers+24(FP), DI
	MOVQ length+32(FP), BX
	MOVQ $0, end+40(FP)
	MOVQ R13, CX
	SHRQ $3, R13
	ADDQ R13, SI
	ANDL $7, CX

	// R8 and R9 get the first 128 bits, which must have length ones.
	MOVQ    (SI), R8
	MOVQ    8(SI), R9
	MOVQ    16(SI), R10
	SHRQ    CX, R9, R8
	SHRQ    CX, R10, R9
	POPCNTQ R8, R10
	POPCNTQ R9, R11
	ADDL    R10, R11
	CMPL    R11, BX
	JLT     return

	// K1 selects the first length lanes, and K2 those after the ones of R8.
	MOVQ  $-1, DX
	BZHIQ BX, DX, AX
	KMOVQ AX, K1
	BZHIQ R10, DX, AX
	NOTQ  AX
	KMOVQ AX, K2

	// Y1 gets the position of each one, and Y2 the position after it.
	VMOVDQU64     byteIndexes<>(SB), Z8
	KMOVQ         R8, K3
	VPCOMPRESSB.Z Z8, K3, Z1
	BROADCAST(0x4040404040404040, Z0)
	VPADDB        Z0, Z8, Z0
	KMOVQ         R9, K3
	VPCOMPRESSB.Z Z0, K3, Z2
	VPEXPANDB     Y2, K2, Y1
	VPCMPEQB      Y9, Y9, Y9
	VPSUBB        Y9, Y1, Y2

	// R8 gets the offset from SI after the unary codes.
	DECL         BX
	VPBROADCASTB BX, Y0
	VPERMB       Y2, Y0, Y0
	VPEXTRB      $0, X0, R8
	ADDL         CX, R8

	// Y1 gets the buckets, and K3 selects those that have a leading one.
	VPADDB       Y9, Y8, Y0
	KADDD        K1, K1, K2
	VPERMB.Z     Y2, Y0, K2, Y2
	VPSUBB.Z     Y2, Y1, K1, Y1
	MOVL         $const_escapeBucket, AX
	VPBROADCASTB AX, Y0
	VPCMPUB      $5, Y0, Y1, K2
	KORTESTD     K2, K2
	JNZ          finish
	VPTESTMB     Y1, Y1, K3

	// Z1 gets the widths.
	VPADDB       Y9, Y1, K3, Y1
	MOVQ         shift+16(FP), AX
	VPBROADCASTB AX, Y0
	VPADDB.Z     Y0, Y1, K1, Y1
	VPMOVZXBW    Y1, Z1
	VMOVDQU64    Z1, 64(SP)

	// Z2 gets their prefix sums: first within each 64 bits, by a multiplication, and then across those.
	BROADCAST(0x0001000100010001, Z5)
	VPXORQ       Z6, Z6, Z6
	VPMULLQ      Z5, Z1, Z2
	VPSRLQ       $48, Z2, Z3
	VALIGNQ      $7, Z6, Z3, Z3
	VALIGNQ      $7, Z6, Z3, Z4
	VPADDQ       Z4, Z3, Z3
	VALIGNQ      $6, Z6, Z3, Z4
	VPADDQ       Z4, Z3, Z3
	VALIGNQ      $4, Z6, Z3, Z4
	VPADDQ       Z4, Z3, Z3
	VPMULLQ      Z5, Z3, Z3
	VPBROADCASTW R8, Z4
	VPSUBW       Z1, Z4, Z4
	VPADDW       Z4, Z2, Z2
	VPADDW       Z3, Z2, Z2
	VMOVDQU64    Z2, (SP)

	MOVWLZX 62(SP), AX
	MOVWLZX 126(SP), DX
	ADDL    DX, AX
	LEAQ    (AX)(R13*8), AX
	MOVQ    AX, end+40(FP)

	BROADCAST(0x0303030303030303, Z10)
	VPBROADCASTQ X8, Z11
	BROADCAST(7, Z12)
	BROADCAST(1, Z13)
	READ_GROUP(0)
	READ_GROUP(1)
	READ_GROUP(2)
	READ_GROUP(3)

finish:
	VZEROUPPER

return:
	RET

// func readNumbersBMI(w *window, offset uint, codes *[escapeBucket]bucketCode, numbers *[blockLength]uint64, length int) (end uint)
TEXT ·readNumbersBMI(SB), NOSPLIT, $0-48
	MOVQ w+0(FP), SI
	MOVQ offset+8(FP), R11
	MOVQ codes+16(FP), R12
	MOVQ numbers+24(FP), DI
	MOVQ length+32(FP), BX
	MOVQ $0, end+40(FP)

	// R8 and R9 get the first 128 bits, which must have length ones.
	MOVQ    R11, DX
	SHRQ    $3, DX
	MOVL    R11, CX
	ANDL    $7, CX
	MOVQ    (SI)(DX*1), R8
	MOVQ    8(SI)(DX*1), R9
	MOVQ    16(SI)(DX*1), R10
	SHRQ    CX, R9, R8
	SHRQ    CX, R10, R9
	POPCNTQ R8, R10
	POPCNTQ R9, AX
	ADDL    R10, AX
	CMPL    AX, BX
	JLT     return

	// R13 gets the end of numbers, and BX the end of those in R8. R11 gets the offset after the last one.
	LEAQ    (DI)(BX*8), R13
	LEAQ    -1(BX), AX
	MOVQ    R8, DX
	LEAQ    64(R11), R14
	MOVQ    AX, CX
	SUBQ    R10, CX
	CMOVQCC CX, AX
	CMOVQCC R9, DX
	CMOVQCC R14, R11
	CMOVQCC R10, BX
	MOVL    $1, CX
	SHLXQ   AX, CX, AX
	PDEPQ   DX, AX, AX
	TZCNTQ  AX, AX
	LEAQ    1(R11)(AX*1), R11
	LEAQ    (DI)(BX*8), BX

	// R10 is the position in R8 at which the next unary code starts.
	XORL R10, R10
	CMPQ DI, BX
	JCC  return

number:
	TZCNTQ R8, DX
	BLSRQ  R8, R8
	MOVQ   DX, AX
	SUBQ   R10, AX
	LEAQ   1(DX), R10
	CMPQ   AX, $const_escapeBucket
	JCC    return
	IMUL3Q $bucketCode__size, AX, AX
	MOVQ   R11, DX
	SHRQ   $3, DX
	MOVL   R11, CX
	ANDL   $7, CX
	SHRXQ  CX, (SI)(DX*1), DX
	ANDQ   bucketCode_mask(R12)(AX*1), DX
	ORQ    bucketCode_leadingOne(R12)(AX*1), DX
	ADDQ   bucketCode_width(R12)(AX*1), R11
	MOVQ   DX, (DI)
	ADDQ   $8, DI
	CMPQ   DI, BX
	JCS    number

	MOVQ R9, R8
	SUBQ $64, R10
	MOVQ R13, BX
	CMPQ DI, BX
	JCS  number
	MOVQ R11, end+40(FP)

return:
	RET
