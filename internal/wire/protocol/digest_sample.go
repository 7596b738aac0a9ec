package protocol

import (
	"encoding/binary"
	"math/bits"

	"ledgersync/internal/stellar/chain"
)

// sampledDigestCount bounds each of the two parts of a DigestSample.
const sampledDigestCount = 1024

// DigestSample holds the first 8 bytes of some content digests, by checkpoint index. Each digest
// covers all earlier ledgers, so two chains that agree at an index agree below it.
type DigestSample map[int]uint64

// NewDigestSample selects the last digests, and those at the multiples of a power of two, so that samples of any two lengths have common indexes.
func NewDigestSample(digests []chain.Hash) DigestSample {
	sample, stride := DigestSample{}, 1<<bits.Len(uint(len(digests)/sampledDigestCount))
	for index := 0; index < len(digests); index += stride {
		sample[index] = truncateDigest(digests[index])
	}
	for index := max(0, len(digests)-sampledDigestCount); index < len(digests); index++ {
		sample[index] = truncateDigest(digests[index])
	}
	return sample
}

func truncateDigest(digest chain.Hash) uint64 { return binary.BigEndian.Uint64(digest[:]) }

// ContradictsSample reports whether s and other differ at a common index.
func (s DigestSample) ContradictsSample(other DigestSample) bool {
	for index, digest := range s {
		if expected, isKnown := other[index]; isKnown && expected != digest {
			return true
		}
	}
	return false
}

// ContradictsDigests reports whether s differs from digests at an index of both.
func (s DigestSample) ContradictsDigests(digests []chain.Hash) bool {
	for index, digest := range s {
		if index >= 0 && index < len(digests) && truncateDigest(digests[index]) != digest {
			return true
		}
	}
	return false
}
