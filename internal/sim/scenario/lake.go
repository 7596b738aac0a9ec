package scenario

import (
	"ledgersync/internal/engine"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/sep54"
)

// DefaultLakeBatchSize is the default of Lake.LedgersPerBatch, except for a chain that reaches protocol 20.
const DefaultLakeBatchSize = chain.CheckpointLedgers

// Lake makes every mirror also serve the chain's meta as a SEP-54 data lake, with that mirror's faults.
type Lake struct {
	LedgersPerBatch int `json:"ledgers_per_batch,omitempty"`
	// LatencyMilliseconds, unless it is 0, replaces the latency of each mirror for the objects of its lake.
	LatencyMilliseconds float64 `json:"latency_ms,omitempty"`
}

// NeedsWholeLake reports whether the node may close any ledger from meta, and not only those from protocol 20 on.
func (s *Scenario) NeedsWholeLake() bool {
	return engine.RequiresMetaSource(s.Cluster.Engine) || s.Cluster.EngineFailureFraction > 0
}

// GetLakeBatchSize returns the ledgers in an object of the lakes, or 0 if there are none. A node that needs meta implies lakes.
func (s *Scenario) GetLakeBatchSize() int {
	switch {
	case s.Lake != nil && s.Lake.LedgersPerBatch != 0:
		return s.Lake.LedgersPerBatch
	case s.Chain.NeedsMeta() && engine.GetCapabilities(s.Cluster.Engine).Has(chain.CapabilityMeta):
		return sep54.DefaultLedgersPerBatch
	case s.Lake != nil || s.NeedsWholeLake():
		return DefaultLakeBatchSize
	}
	return 0
}

func (s *Scenario) validateLake(v *validator) {
	checkRange(v, "cluster.engine_failure_fraction", s.Cluster.EngineFailureFraction, 0, 1)
	checkRange(v, "lake.ledgers_per_batch", s.GetLakeBatchSize(), 0, sep54.MaxLedgersPerBatch)
	if s.Lake != nil {
		checkRange(v, "lake.latency_ms", s.Lake.LatencyMilliseconds, 0, MaxMilliseconds)
	}
	if s.GetLakeBatchSize() > 0 && !engine.GetCapabilities(s.Cluster.Engine).Has(chain.CapabilityMeta) {
		v.fail("cluster.engine=%q stores no meta, expected no lake and no cluster.engine_failure_fraction", s.Cluster.Engine)
	}
}
