package reader

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/storage/index"
)

const maxSearchBatchSize = 4096

// Transaction is a stitched transaction. Its byte slices are immutable.
type Transaction struct {
	ledgerview.Transaction
	Ledger          chain.Sequence
	CloseTime       int64  // Unix seconds
	ProtocolVersion uint32 // before the ledger's upgrades
}

// supersedes reports whether the hash of t denotes t instead of other, an inclusion that was found
// earlier or the zero Transaction. It extends ledgerview.SelectInclusion to several ledgers.
func (t *Transaction) supersedes(other *Transaction) bool {
	return t.Ledger != 0 && !other.IsFinal() && (other.Ledger == 0 || t.IsFinal() || t.Ledger < other.Ledger)
}

// IsFinal reports whether t is an inclusion that none in another ledger can supersede.
func (t *Transaction) IsFinal() bool { return t.Ledger != 0 && t.HasConsumedSequence() }

type findHashRequest struct {
	Hash   chain.Hash
	Within chain.Range
}

// The reply has Ledger 0 if the store has no such transaction.
var findTransactionOperation = operation[findHashRequest, Transaction]{"FindTransaction", execution.findTransaction}

func (e execution) findTransaction(request *findHashRequest) (*Transaction, error) {
	selected := &Transaction{}
	for sequence, err := range e.snapshot.Search(index.NewTransactionKey(request.Hash), request.Within, index.Ascending) {
		if err != nil {
			return nil, err
		}
		selection := ledgerview.Selection{Hash: request.Hash, MetaScope: ledgerview.MetaOfAll}
		excerpt, err := e.readExcerpt(&readExcerptRequest{sequence, selection})
		if err != nil {
			return nil, err
		}
		for i := range excerpt.Transactions {
			if candidate := &excerpt.Transactions[i]; candidate.supersedes(selected) {
				selected = candidate
			}
		}
		if selected.IsFinal() {
			break
		}
	}
	return selected, nil
}

// FindTransaction returns the transaction with hash, which may be the inner hash of a fee bump.
// Of several inclusions it returns the final one, or else the first. A final inclusion needs no
// quorum; any other, and ErrNotFound, is linearizable.
func (r *Reader) FindTransaction(ctx context.Context, hash chain.Hash) (*Transaction, error) {
	getWatermark := r.GetWatermark
	if r.isSyncing() { // Many transactions are then above the watermark, and the stores reply slowly.
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		getWatermark = r.prefetchWatermark(ctx)
	}
	known := r.GetReportedLedger()
	found, err := r.FindTransactionUpTo(ctx, hash, known)
	if !DependsOnWatermark(found, err) {
		return found, err
	}
	reply, watermarkError := getWatermark(ctx)
	if watermarkError != nil {
		return nil, watermarkError
	} else if reply.Watermark.Ledger <= known {
		return found, err
	}
	return r.FindTransactionUpTo(ctx, hash, reply.Watermark.Ledger)
}

// DependsOnWatermark reports whether the result of FindTransactionUpTo may differ for a higher last ledger.
func DependsOnWatermark(found *Transaction, err error) bool {
	return errors.Is(err, ErrNotFound) || (err == nil && !found.IsFinal())
}

// FindTransactionUpTo is FindTransaction among the ledgers up to last.
func (r *Reader) FindTransactionUpTo(ctx context.Context, hash chain.Hash, last chain.Sequence) (*Transaction, error) {
	if err := r.CheckSynced(ctx, last); err != nil {
		return nil, err
	}
	// A shard has no transactions, so it only narrows the search to its candidates and the later ledgers.
	keys := []index.Key{index.NewTransactionKey(hash)}
	request := &searchRequest{Keys: keys, Within: chain.Range{First: 1, Last: last}, Limit: math.MaxInt32}
	var ranges []chain.Range
	addCandidates := func(_ *peer, reply *searchReply) chain.Range {
		for _, sequence := range reply.Ledgers {
			ranges = append(ranges, chain.Range{First: sequence, Last: sequence})
		}
		return request.Within
	}
	remaining, _ := searchShardOperation.narrow(ctx, r, slices.Values(keys), request.Within, request, addCandidates)
	found := &Transaction{}
	for _, within := range append(ranges, remaining) {
		err := findTransactionOperation.search(ctx, r, within, &findHashRequest{hash, within}, func(_ *peer, reply *Transaction) chain.Range {
			if reply.supersedes(found) {
				found = reply
			}
			if found.IsFinal() {
				return noLedgers
			}
			return within
		})
		if err != nil {
			return nil, err
		} else if found.IsFinal() {
			break
		}
	}
	if found.Ledger == 0 {
		return nil, fmt.Errorf("transaction %s is %w up to ledger %d", hash, ErrNotFound, last)
	}
	return found, nil
}

type searchRequest struct {
	Keys   []index.Key
	Within chain.Range
	Order  index.Order
	Limit  int
}

type searchReply struct{ Ledgers []chain.Sequence }

var searchOperation = operation[searchRequest, searchReply]{"Search", execution.searchLedgers}

func (e execution) searchLedgers(request *searchRequest) (*searchReply, error) {
	var reply searchReply
	for sequence, err := range e.snapshot.SearchUnion(request.Keys, request.Within, request.Order) {
		if err != nil {
			return nil, err
		}
		if reply.Ledgers = append(reply.Ledgers, sequence); len(reply.Ledgers) >= request.Limit {
			break
		}
	}
	return &reply, nil
}

// SearchLedgers yields, once each and in order, the ledgers within a range that
// have an index entry for key. They are candidates that the caller confirms. It
// never skips a ledger: it yields one only when all before it were searched, and
// it ends after yielding an error. batchSize is how many the caller expects to need.
func (r *Reader) SearchLedgers(ctx context.Context, key index.Key, within chain.Range, order index.Order, batchSize int) iter.Seq2[chain.Sequence, error] {
	return r.SearchUnion(ctx, []index.Key{key}, within, order, batchSize)
}

// SearchUnion is SearchLedgers for the ledgers that have an index entry for any of keys. It costs the calls of one search.
func (r *Reader) SearchUnion(ctx context.Context, keys []index.Key, within chain.Range, order index.Order, batchSize int,
) iter.Seq2[chain.Sequence, error] {
	return func(yield func(chain.Sequence, error) bool) {
		if err := r.CheckSynced(ctx, within.Last); err != nil {
			yield(0, err)
			return
		}
		remaining := chain.Range{First: max(within.First, 1), Last: within.Last}
		for limit, maxLimit := min(max(batchSize, 1), maxSearchBatchSize), maxSearchBatchSize; ; limit = min(2*limit, maxLimit) {
			batch, err := r.searchBatch(ctx, &searchRequest{Keys: keys, Within: remaining, Order: order, Limit: limit})
			if err != nil && limit > 1 && len(batch) > 0 { // The batch may reach a gap, and the caller may need only the ledgers before it.
				maxLimit = 1
				continue
			}
			if err != nil {
				yield(0, err)
				return
			}
			for _, sequence := range batch {
				if !yield(sequence, nil) {
					return
				}
			}
			switch {
			case len(batch) < limit:
				return
			case order == index.Ascending:
				remaining.First = batch[limit-1] + 1
			default:
				remaining.Last = batch[limit-1] - 1
			}
		}
	}
}

// searchBatch returns the first request.Limit ledgers over all stores. Each
// store returns its own first Limit, so none has omitted one before the last of
// the result, and only the ledgers up to that one must be covered.
func (r *Reader) searchBatch(ctx context.Context, request *searchRequest) (merged []chain.Sequence, err error) {
	merge := func(_ *peer, reply *searchReply) chain.Range {
		merged = append(merged, reply.Ledgers...)
		slices.Sort(merged)
		if merged = slices.Compact(merged); request.Order == index.Descending {
			slices.Reverse(merged)
		}
		if len(merged) < request.Limit {
			return request.Within
		}
		if merged = merged[:request.Limit]; request.Order == index.Descending {
			return chain.Range{First: merged[request.Limit-1], Last: request.Within.Last}
		}
		return chain.Range{First: request.Within.First, Last: merged[request.Limit-1]}
	}
	required, merge := searchShardOperation.narrow(ctx, r, slices.Values(request.Keys), request.Within, request, merge)
	err = searchOperation.search(ctx, r, required, request, merge)
	return merged, err
}
