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

// writeLakeObjects writes an object of the contract lake for each of ledgers.
func writeLakeObjects(sink fileSink, config sep54.Config, ledgers []ClosedLedger) error {
	for index := range ledgers {
		ledger := &ledgers[index]
		encode := func() []byte { return sep54.EncodeBatch(ledger.Sequence, [][]byte{ledger.EncodeMeta()}) }
		if err := writeContent(sink, LakePrefix+config.GetPath(ledger.Sequence), encode); err != nil {
			return err
		}
	}
	return nil
}
