package replay

import (
	"ledgersync/internal/engine/replay/apply"
	"ledgersync/internal/engine/replay/state"
	"ledgersync/internal/stellar/bucketlist"
)

// Preloader reads the entries of later proposals while earlier ones are closed. It may run on any one goroutine.
type Preloader struct {
	*state.Preloader
	// Snapshot is the bucket list that it reads.
	Snapshot *bucketlist.List
	// Reads adds keys to the next ReadEntries.
	Reads state.ReadSet
}

// NewPreloader returns a Preloader for ledgerState, which is between ledgers and reads list. The caller must close it.
func NewPreloader(ledgerState *state.State, list *bucketlist.List) *Preloader {
	p := &Preloader{Snapshot: list.Clone()}
	p.Preloader = ledgerState.NewPreloader(p.Snapshot)
	p.Reads.Sink = p.Preloader
	return p
}

// AddTransactions adds the entries that transactions are predicted to read to the next ReadEntries.
func (p *Preloader) AddTransactions(transactions []*Transaction) {
	for _, tx := range transactions {
		apply.PredictReads(&p.Reads, tx)
	}
}

// Close releases the snapshot. Returned preloads stay valid.
func (p *Preloader) Close() { p.Snapshot.Close() }
