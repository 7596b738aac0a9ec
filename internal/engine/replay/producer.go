package replay

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"ledgersync/internal/engine"
	"ledgersync/internal/engine/replay/apply"
	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/signature"
	"ledgersync/internal/engine/replay/state"
	"ledgersync/internal/platform/cpucache"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

// Transaction is a parsed and hashed envelope.
type Transaction = envelope.Transaction

// ParseTransaction parses an xdr(TransactionEnvelope) and retains it. It is safe for concurrent use.
func ParseTransaction(networkID chain.Hash, envelope []byte) (*Transaction, error) {
	tx := new(Transaction)
	if err := tx.Parse(&networkID, envelope); err != nil {
		return nil, err
	}
	if len(tx.Envelope) != len(envelope) {
		return nil, fmt.Errorf("transaction envelope has %d trailing bytes", len(envelope)-len(tx.Envelope))
	}
	return tx, nil
}

// SortForSet sorts transactions into the order of a set. Transactions in that order cost a closer less.
func SortForSet(transactions []*Transaction) {
	slices.SortFunc(transactions, func(a, b *Transaction) int { return bytes.Compare(a.FullHash[:], b.FullHash[:]) })
}

// AppendSortedEnvelopes calls SortForSet, and appends the envelopes of transactions.
func AppendSortedEnvelopes(envelopes [][]byte, transactions []*Transaction) [][]byte {
	for _, tx := range transactions { // Another core has parsed them.
		cpucache.LoadStruct(tx)
	}
	SortForSet(transactions)
	for _, tx := range transactions {
		cpucache.LoadBytes(tx.Envelope)
		envelopes = append(envelopes, tx.Envelope)
	}
	return envelopes
}

// Proposal is the content of a new ledger.
type Proposal struct {
	Transactions []*Transaction // in any order
	CloseTime    uint64         // Unix seconds
	Upgrades     [][]byte       // each an xdr(LedgerUpgrade)
	// Preload, if set, is from a Preloader of the Producer. It never affects a result.
	Preload *state.Preload
}

// Producer closes ledgers that have no header yet. It does not check that
// consensus would accept them. It is not safe for concurrent use, and after an
// error only Close may follow.
type Producer struct {
	closer       *closer
	verifier     signature.Verifier
	envelopes    [][]byte
	transactions []*Transaction
}

// NewProducer starts a chain and returns its genesis ledger, which has protocol 0.
func NewProducer(options Options) (*Producer, chain.Ledger, error) {
	p := newProducer(newCloser(options))
	genesis, err := p.closer.closeGenesis(newGenesisHeader())
	if err != nil {
		p.Close()
		return nil, chain.Ledger{}, err
	}
	return p, genesis, nil
}

// OpenProducer continues a chain after start, a checkpoint ledger whose header fields are set.
func OpenProducer(ctx context.Context, options Options, source engine.Source, start *chain.Ledger) (*Producer, error) {
	c, err := openCloser(ctx, options, source, start)
	if err != nil {
		return nil, err
	}
	return newProducer(c), nil
}

func newProducer(c *closer) *Producer {
	c.list.SetHorizon(cmp.Or(c.options.LastLedger, math.MaxUint32))
	if c.options.TrustSignatures {
		return &Producer{closer: c, verifier: signature.Trusted{}}
	}
	return &Producer{closer: c, verifier: signature.Exact{}}
}

// CloseLedger closes the next ledger. The snapshot is set for a checkpoint
// ledger, and the caller releases it. proposal is not modified.
func (p *Producer) CloseLedger(ctx context.Context, proposal Proposal) (chain.Ledger, *chain.Snapshot, error) {
	if err := ctx.Err(); err != nil {
		return chain.Ledger{}, nil, err
	}
	if len(proposal.Upgrades) > maxUpgrades {
		return chain.Ledger{}, nil, fmt.Errorf("proposal has %d upgrades, expected at most %d", len(proposal.Upgrades), maxUpgrades)
	}
	p.closer.state.InsertPreload(proposal.Preload)
	p.transactions, p.envelopes = append(p.transactions[:0], proposal.Transactions...), p.envelopes[:0]
	p.envelopes = AppendSortedEnvelopes(p.envelopes, p.transactions)
	record, setHash := archive.EncodeSortedLegacyRecord(p.closer.previous.sequence+1, p.closer.lastHash, p.envelopes)
	value := newConsensusValue(setHash, proposal.CloseTime, proposal.Upgrades)
	ledger, err := p.closer.closeLedger(ledgerInput{value: value, record: record, transactions: p.transactions}, p.verifier)
	if err != nil {
		return chain.Ledger{}, nil, err
	}
	snapshot, err := p.closer.getSnapshot()
	return ledger, snapshot, err
}

// GetEntry returns the xdr(LedgerEntry) of an xdr(LedgerKey) as of the last closed ledger, or nil if there is none.
func (p *Producer) GetEntry(key []byte) ([]byte, error) { return p.closer.state.GetEntry(key) }

// EnableMeta makes the later ledgers have Meta despite Options.SkipMeta.
func (p *Producer) EnableMeta() {
	if c := p.closer; c.options.SkipMeta {
		c.options.SkipMeta = false
		c.applier = apply.NewApplier(true)
	}
}

// NewPreloader returns a Preloader for the ledgers after the last closed one, which the caller must close.
func (p *Producer) NewPreloader() *Preloader { return NewPreloader(p.closer.state, p.closer.list) }

// CloneList returns the bucket list after the last closed ledger, which the caller must close.
func (p *Producer) CloneList() *bucketlist.List { return p.closer.list.Clone() }

// Close releases the buckets. Returned ledgers and snapshots stay valid.
func (p *Producer) Close() { p.closer.close() }

// VisitOffers calls visit for each offer that sells one xdr(Asset) for another, as of the last closed ledger.
func (p *Producer) VisitOffers(selling, buying []byte, visit func(seller [32]byte, id int64)) error {
	return p.closer.state.VisitOffers(selling, buying, visit)
}
