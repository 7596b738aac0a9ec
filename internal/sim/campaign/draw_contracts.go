package campaign

import (
	"ledgersync/internal/engine"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/bucketlist"
)

// drawContracts turns the chain into one that passes through protocols 20 to 30 with contract calls, whose meta comes from
// the faulty mirrors' lakes. The new chain is a function of the old one, so that seeds that shared a chain still do.
func (d *drawer) drawContracts() {
	d.Chain.Mix = scenario.MixPublic
	d.Chain.ContractFraction = 0.5
	d.Chain.Load = []scenario.LoadPoint{{0, 1.5}}
	d.Chain.Upgrades = [][]scenario.Upgrade{
		{{0, 19}, {0.1, 20}, {0.2, 21}, {0.3, 22}, {0.45, 23}, {0.6, 24}, {0.7, 25}, {0.75, 26}, {0.8, 27}, {0.85, 28}, {0.9, 29}, {0.95, 30}},
		{{0, 11}, {0.2, 19}, {0.4, 20}, {0.7, 23}, {0.99, 24}},
		{{0, 23}, {0.5, 30}},
		{{0, 19}, {0.5, 22}, {1, 23}},
	}[d.Chain.Seed%4]
	d.Cluster.Engine = engine.NameReplay
	d.Lake = &scenario.Lake{LedgersPerBatch: choose(d, 1, 1, 10, 64), LatencyMilliseconds: choose(d, 0.0, 50)}
	if d.Live != nil {
		d.Live.CloseIntervalMilliseconds = max(d.Live.CloseIntervalMilliseconds, 250)
	}
	d.drawProcessFaults()
	if d.drawChance(0.6) {
		d.Cluster.RemoteLevel = bucketlist.MinDeepLevel
	}
}
