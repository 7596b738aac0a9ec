package reader

import "ledgersync/internal/stellar/archive"

const (
	// DerivedFileBytes is the memory of a file that is compressed on request: 32 MiB in a buffer that doubles.
	DerivedFileBytes = 64 << 20
	// ledgerBucketBytes is the memory of the first chunk of a bucket, which may be derived from the ledgers of one checkpoint.
	ledgerBucketBytes = 16 << 20
)

// estimatePeerBytes returns the memory of a peer's request, or 0 for one that reads only indexes or has its own limit.
// None of these requests calls a peer, and their budget is not that of clients, so two stores never wait for each other.
func (r *Reader) estimatePeerBytes(request any) int64 {
	switch request := request.(type) {
	case *readLedgersRequest:
		return 2*int64(request.TargetBytes) + r.GetLargestLedgerBytes() // The last ledger may exceed TargetBytes.
	case *readBalancesRequest:
		return r.GetLargestLedgerBytes()
	case *readFileRequest:
		switch category := request.File.Category; {
		case category == archive.CategoryTransactions || category == archive.CategoryResults:
			return DerivedFileBytes
		case category == archive.CategoryBucket && request.Offset == 0:
			return ledgerBucketBytes
		}
		return chunkBytes
	}
	return 0
}
