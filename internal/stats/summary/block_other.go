//go:build !amd64 || purego

package summary

const hasVectorDecoder = false

func readNumbersVector(*window, uint, uint, *[blockLength]uint64, int) uint { return 0 }

const hasBMIDecoder = false

func readNumbersBMI(*window, uint, *[escapeBucket]bucketCode, *[blockLength]uint64, int) uint {
	return 0
}
