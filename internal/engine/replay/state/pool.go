package state

import (
	"encoding/binary"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
)

// PoolID is the SHA-256 of a pool's xdr(LiquidityPoolParameters).
type PoolID = [32]byte

// PoolAmounts are the mutable fields of a constant product pool.
type PoolAmounts struct {
	Reserves    [2]int64 // of assetA and assetB
	TotalShares int64
	LineCount   int64 // poolSharesTrustLineCount
}

// Pool accesses a liquidity pool entry.
type Pool struct{ Entry }

// LoadPool returns the accessor of a pool, which may not exist.
func (s *State) LoadPool(id *PoolID) Pool {
	return Pool{s.Load(append(binary.BigEndian.AppendUint32(s.keyBuffer[:0], uint32(xdr.LedgerEntryTypeLiquidityPool)), id[:]...))}
}

// Create creates the pool with zero amounts.
func (p Pool) Create(parameters envelope.PoolParameters) {
	p.resetValue(len(parameters) + 4*8 + len(NoExtension))
	copy(p.entry.value[p.getBodyOffset():], parameters)
}

func (p Pool) getParameters() envelope.PoolParameters { return p.entry.value[p.getBodyOffset():] }

// Assets returns assetA and assetB.
func (p Pool) Assets() [2]envelope.Asset { return p.getParameters().Assets() }

// Amounts returns the reserves and the counters.
func (p Pool) Amounts() PoolAmounts {
	offset := p.getBodyOffset() + p.getParameters().SizeBytes()
	return PoolAmounts{[2]int64{p.getInt64(offset), p.getInt64(offset + 8)}, p.getInt64(offset + 16), p.getInt64(offset + 24)}
}

// SetAmounts sets the reserves and the counters.
func (p Pool) SetAmounts(amounts PoolAmounts) {
	offset := p.getBodyOffset() + p.getParameters().SizeBytes()
	for index, field := range [...]int64{amounts.Reserves[0], amounts.Reserves[1], amounts.TotalShares, amounts.LineCount} {
		p.setInt64(offset+8*index, field)
	}
}
