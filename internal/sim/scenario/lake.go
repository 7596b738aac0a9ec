package scenario

import (
	"cmp"

	"ledgersync/internal/engine"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/sep54"
)

// DefaultLakeBatchSize is the default of Lake.LedgersPerBatch.
const DefaultLakeBatchSize = chain.CheckpointLedgers

// Lake makes every mirror also serve the chain's meta as a SEP-54 data lake, with that mirror's faults.
type Lake struct {
	LedgersPerBatch int `json:"ledgers_per_batch,omitempty"`
}

// GetLakeBatchSize returns the ledgers in an object of the lakes, or 0 if there are none. A cluster that needs meta implies lakes.
func (s *Scenario) GetLakeBatchSize() int {
	switch {
	case s.Lake != nil:
		return cmp.Or(s.Lake.LedgersPerBatch, DefaultLakeBatchSize)
	case engine.RequiresMetaSource(s.Cluster.Engine) || s.Cluster.EngineFailureFraction > 0:
		return DefaultLakeBatchSize
	}
	return 0
}

func (s *Scenario) validateLake(v *validator) {
	checkRange(v, "cluster.engine_failure_fraction", s.Cluster.EngineFailureFraction, 0, 1)
	checkRange(v, "lake.ledgers_per_batch", s.GetLakeBatchSize(), 0, sep54.MaxLedgersPerBatch)
	if s.GetLakeBatchSize() > 0 && !engine.GetCapabilities(s.Cluster.Engine).Has(chain.CapabilityMeta) {
		v.fail("cluster.engine=%q stores no meta, expected no lake and no cluster.engine_failure_fraction", s.Cluster.Engine)
	}
}
