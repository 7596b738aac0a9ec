package generator

import (
	"path/filepath"

	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/sep54"
)

// LakePrefix starts the paths of a data lake on the mirror that serves it.
const LakePrefix = "lake/"

// GetContractLakeDirectory returns the SEP-54 data lake within the directory of a chain that reaches protocol 20.
// It has one ledger an object, from GetFirstLakeLedger to the tip.
func GetContractLakeDirectory(directory string) string {
	return filepath.Join(directory, "contract-lake")
}

// GetContractLakeConfig returns the manifest of the lake in GetContractLakeDirectory.
func GetContractLakeConfig(passphrase string) sep54.Config {
	return sep54.NewConfig(passphrase, sep54.DefaultLedgersPerBatch, sep54.DefaultBatchesPerPartition)
}

// GetFirstLakeLedger returns the start of the checkpoint of the upgrade to protocol 20. It is beyond a chain without that upgrade.
func GetFirstLakeLedger(parameters *scenario.Chain) chain.Sequence {
	upgrade := parameters.FindContractUpgrade()
	if upgrade > parameters.Ledgers {
		return upgrade
	}
	return max(upgrade.CheckpointRange().First, sep54.FirstLedger)
}

// writeLakeObjects writes those of ledgers that s holds into the lake in directory, and returns their size.
func (s Shard) writeLakeObjects(directory string, config sep54.Config, ledgers []ClosedLedger) (totalBytes int64, err error) {
	for index := range ledgers {
		ledger := &ledgers[index]
		path := config.GetPath(ledger.Sequence)
		if s.FindOwner(LakePrefix+path) != s.Index {
			continue
		}
		sizeBytes, err := WriteBytes(filepath.Join(directory, path), sep54.EncodeBatch(ledger.Sequence, [][]byte{ledger.EncodeMeta()}))
		if err != nil {
			return 0, err
		}
		totalBytes += sizeBytes
	}
	return totalBytes, nil
}
