package model

import (
	"ledgersync/internal/engine"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

// ChainSizes describes the chain that a projection assumes. Bytes are compressed.
type ChainSizes struct {
	TransactionCount float64 `json:"transactions"`
	ArchiveBytes     float64 `json:"archive_bytes"`
	// StateBytes is the snapshot at the tip, and LevelBytes its buckets by level, from level 0.
	StateBytes float64   `json:"state_bytes"`
	LevelBytes []float64 `json:"level_bytes"`
}

func computeChainSizes(p Parameters) ChainSizes {
	p.Engine = engine.NameReplay // the chain has a state even if the engine loads none
	c, tip := newCosts(&p), chain.Sequence(p.Ledgers)
	sizes := ChainSizes{TransactionCount: c.countThrough(tip), ArchiveBytes: p.ArchiveGB * 1e9, StateBytes: c.getSnapshotBytes(tip)}
	sizes.LevelBytes = []float64{}
	for level := 0; sizes.StateBytes > 0 && level < bucketlist.LevelCount && getCurr(tip, level).to > 0; level++ {
		sizes.LevelBytes = append(sizes.LevelBytes, c.getLevelBytes(tip, level))
	}
	return sizes
}
