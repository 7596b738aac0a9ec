package proposal

import (
	"ledgersync/internal/coordinator/stitcher"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// maxTailProvenance keeps the record small. The segments have the complete list.
const maxTailProvenance = 16

// BuildTail returns what the record keeps of the unfinished aligned range up to last.
func BuildTail(stitched *stitcher.Stitcher, last chain.Sequence) protocol.Tail {
	fingerprints, digests := stitched.GetTailFingerprints(), stitched.GetTailDigests(last)
	return protocol.Tail{
		First: fingerprints.First, Fingerprints: fingerprints.Values, DigestStart: digests.Start, Digests: digests.Values,
		Provenance: stitched.GetTailProvenance(last, maxTailProvenance),
	}
}

// RestoreTail follows the receipts, since the digests must continue theirs.
func RestoreTail(stitched *stitcher.Stitcher, tail *protocol.Tail) {
	stitched.AddRecordedDigests(tail.DigestStart, tail.Digests)
	if stitched.GetTailFingerprints().First == 0 {
		stitched.SetTailFingerprints(stitcher.Fingerprints{First: tail.First, Values: tail.Fingerprints})
	}
	stitched.SetTailProvenance(tail.Provenance)
}
