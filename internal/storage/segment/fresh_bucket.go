package segment

import (
	"crypto/sha256"

	"ledgersync/internal/stellar/chain"
)

// maxCompleteProtocol is the last protocol whose meta has every change.
const maxCompleteProtocol = 19

// CanComputeFreshBucket reports whether ComputeFreshBucketHash supports a ledger of protocol.
func CanComputeFreshBucket(protocol uint32) bool { return protocol <= maxCompleteProtocol }

// ComputeFreshBucketHash returns the hash of the bucket of the changes in the meta of ledger, up to protocol 19.
func ComputeFreshBucketHash(ledger *chain.Ledger) (chain.Hash, error) {
	netter := newChangeNetter()
	defer netter.release()
	netter.addLedger(ledger)
	content, err := netter.encodeBucket()
	if err != nil || len(content) == 0 {
		return chain.Hash{}, err
	}
	return sha256.Sum256(content), nil
}
