package model

import (
	"slices"

	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/chain"
)

// Era is the ledgers from FirstProtocol up to the next era. Its sizes are the compressed bytes of one transaction.
// They divide each total of Parameters among the eras.
type Era struct {
	FirstProtocol uint32
	// TransactionBytes is in the transactions files, and MetaSourceBytes in a data lake.
	TransactionBytes, MetaSourceBytes float64
	// BlockBytes is in the ledger blocks of segments, and IndexBytes in the merged index.
	BlockBytes, IndexBytes float64
	// ChangedBytes is in a bucket with the changes of referenceTransactions transactions.
	ChangedBytes float64
}

func (e *Era) getTransactionBytes() float64 { return e.TransactionBytes }
func (e *Era) getMetaSourceBytes() float64  { return e.MetaSourceBytes }
func (e *Era) getIndexBytes() float64       { return e.IndexBytes }
func (e *Era) getDatabaseBytes() float64    { return e.BlockBytes + e.IndexBytes }
func (e *Era) getChangedBytes() float64     { return e.ChangedBytes }

// history is the transactions of a chain, by ledger and by era.
type history struct {
	tip chain.Sequence
	// cumulative is the transaction count at each checkpoint.
	cumulative []float64
	eras       []Era
	// eraEnds has the last ledger of each era. An era that the chain does not reach is empty.
	eraEnds []chain.Sequence
}

func newHistory(p *Parameters) *history {
	description := p.describeChain()
	h := &history{tip: description.Ledgers, cumulative: make([]float64, p.Ledgers/chain.CheckpointLedgers+2), eras: p.Eras}
	for i := 1; i < len(h.cumulative); i++ {
		middle := chain.Sequence(i*chain.CheckpointLedgers - chain.CheckpointLedgers/2)
		h.cumulative[i] = h.cumulative[i-1] + chain.CheckpointLedgers*description.GetMeanLoad(middle)
	}
	for _, next := range p.Eras[1:] {
		h.eraEnds = append(h.eraEnds, p.findLastLedgerBefore(next.FirstProtocol))
	}
	h.eraEnds = append(h.eraEnds, h.tip)
	return h
}

func (p *Parameters) describeChain() *scenario.Chain {
	return &scenario.Chain{Ledgers: chain.Sequence(p.Ledgers), Load: p.Load, Upgrades: p.Upgrades}
}

// findLastLedgerBefore returns the last ledger of a protocol below protocol, or 0.
func (p *Parameters) findLastLedgerBefore(protocol uint32) chain.Sequence {
	upgrades := p.Upgrades
	if len(upgrades) == 0 {
		upgrades = []scenario.Upgrade{{0, scenario.MaxClassicProtocol}}
	}
	index := slices.IndexFunc(upgrades, func(upgrade scenario.Upgrade) bool { return upgrade[1] >= float64(protocol) })
	if index < 0 {
		return chain.Sequence(p.Ledgers)
	}
	return max(p.describeChain().GetLedgerAt(upgrades[index][0]), 1) - 1
}

func (h *history) countThrough(ledger chain.Sequence) float64 {
	index := ledger.CheckpointIndex()
	return h.cumulative[index] + (h.cumulative[index+1]-h.cumulative[index])*float64(ledger%chain.CheckpointLedgers)/chain.CheckpointLedgers
}

// countBetween returns the number of transactions in the ledgers after from, through to. It is 0 unless from < to.
func (h *history) countBetween(from, to chain.Sequence) float64 {
	if from >= to {
		return 0
	}
	return h.countThrough(to) - h.countThrough(from)
}

// sumBetween returns the sum of getValue over the transactions in the ledgers after from, through to.
func (h *history) sumBetween(from, to chain.Sequence, getValue func(*Era) float64) (total float64) {
	for index, end := range h.eraEnds {
		total += getValue(&h.eras[index]) * h.countBetween(from, min(to, end))
		from = max(from, end)
	}
	return total
}

// sumGB returns the sum of getBytes over all transactions.
func (h *history) sumGB(getBytes func(*Era) float64) float64 {
	return h.sumBetween(0, h.tip, getBytes) / 1e9
}

// getEra returns the era of ledger, which is at most the tip.
func (h *history) getEra(ledger chain.Sequence) *Era {
	index, _ := slices.BinarySearch(h.eraEnds, ledger)
	return &h.eras[index]
}

// getShare returns the share of the chain's sum of getBytes that one transaction of era has.
func (h *history) getShare(era *Era, getBytes func(*Era) float64) float64 {
	totalGB := h.sumGB(getBytes)
	if totalGB == 0 {
		return 0
	}
	return getBytes(era) / (totalGB * 1e9)
}
