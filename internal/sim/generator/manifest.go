package generator

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/chain"
)

// formatVersion changes whenever the same parameters give a different chain.
const formatVersion = 1

const manifestName = "manifest.json"

// Manifest describes a generated directory.
type Manifest struct {
	Version    int            `json:"version"`
	Chain      scenario.Chain `json:"chain"`
	Passphrase string         `json:"passphrase"`
	Shard      Shard          `json:"shard,omitzero"`
	// IsComplete is false, and the fields below are zero, until generation ends.
	IsComplete  bool       `json:"complete"`
	GenesisHash chain.Hash `json:"genesis_hash"`
	// Tip is Chain.Ledgers. The archive ends at Tip.LastCheckpoint().
	Tip          chain.Sequence `json:"tip"`
	TipHash      chain.Hash     `json:"tip_hash"`
	TipStateHash chain.Hash     `json:"tip_state_hash"`
	// The totals cover the ledgers up to Tip. ArchiveBytes is the size of the
	// files that were written.
	TransactionCount       int64 `json:"transaction_count"`
	FailedTransactionCount int64 `json:"failed_transaction_count"`
	SignatureCount         int64 `json:"signature_count"`
	ArchiveBytes           int64 `json:"archive_bytes"`
	// ContractTransactionCount is the Soroban transactions, and LakeBytes the size of the objects that were written to the contract lake.
	ContractTransactionCount int64 `json:"contract_transaction_count,omitempty"`
	LakeBytes                int64 `json:"lake_bytes,omitempty"`
	// Checkpoints is indexed by chain.Sequence.CheckpointIndex. If Tip does not
	// end a checkpoint, the last element covers the remainder.
	Checkpoints []CheckpointCounts `json:"checkpoints"`
}

func newManifest(parameters scenario.Chain) *Manifest {
	return &Manifest{Version: formatVersion, Chain: parameters, Passphrase: GetPassphrase(parameters)}
}

// CheckpointCounts is the work in one checkpoint. Signatures includes the outer
// signatures of fee bumps, which replay does not verify.
type CheckpointCounts struct {
	Transactions int `json:"transactions"`
	Signatures   int `json:"signatures"`
}

// GetArchiveDirectory returns the archive root within a generated directory.
func GetArchiveDirectory(directory string) string { return filepath.Join(directory, "archive") }

// GetTrustedHashesPath returns the trusted hash file within a generated directory.
func GetTrustedHashesPath(directory string) string {
	return filepath.Join(directory, "trusted-hashes.json")
}

// GetPassphrase returns the network passphrase of a chain. It covers every
// parameter, so that different chains have different genesis hashes.
func GetPassphrase(parameters scenario.Chain) string {
	text := fmt.Appendf(nil, "%d {%v %v %v %v %v %v}", formatVersion,
		parameters.Seed, parameters.Ledgers, parameters.Accounts, parameters.Zipf, parameters.FailedTxFraction, parameters.Load)
	if parameters.Mix == scenario.MixPublic || len(parameters.Upgrades) > 0 {
		text = fmt.Appendf(text, " %t %v", parameters.Mix == scenario.MixPublic, parameters.Upgrades)
	}
	if parameters.ContractFraction > 0 {
		text = fmt.Appendf(text, " %v", parameters.ContractFraction)
	}
	digest := sha256.Sum256(text)
	return fmt.Sprintf("Ledgersync Simulation Network ; %x", digest[:16])
}

// ReadManifest reads the manifest of a completely generated directory.
func ReadManifest(directory string) (*Manifest, error) {
	manifest, err := decodeManifest(directory)
	switch {
	case err != nil:
		return nil, fmt.Errorf("%s is not the output of `sim generate`: %w", directory, err)
	case manifest.Version != formatVersion:
		return nil, fmt.Errorf("%s has generator version %d, expected %d; generate the chain again", directory, manifest.Version, formatVersion)
	case !manifest.IsComplete:
		return nil, fmt.Errorf("the generation of %s did not finish; run `sim generate` again", directory)
	}
	if err := manifest.Chain.Validate(); err != nil {
		return nil, fmt.Errorf("manifest of %s: %w", directory, err)
	}
	return manifest, nil
}

func decodeManifest(directory string) (*Manifest, error) {
	data, err := os.ReadFile(filepath.Join(directory, manifestName))
	if err != nil {
		return nil, err
	}
	manifest := &Manifest{}
	return manifest, json.Unmarshal(data, manifest)
}

func writeManifest(directory string, manifest *Manifest) error {
	_, err := writeFile(filepath.Join(directory, manifestName), func(file io.Writer) error {
		return json.NewEncoder(file).Encode(manifest)
	})
	return err
}

func (m *Manifest) addLedger(ledger *ClosedLedger) {
	if ledger.Sequence.CheckpointIndex() == len(m.Checkpoints) {
		m.Checkpoints = append(m.Checkpoints, CheckpointCounts{})
	}
	counts := &m.Checkpoints[len(m.Checkpoints)-1]
	counts.Transactions += ledger.TransactionCount
	counts.Signatures += ledger.SignatureCount
	m.TransactionCount += int64(ledger.TransactionCount)
	m.ContractTransactionCount += int64(ledger.ContractTransactionCount)
	m.SignatureCount += int64(ledger.SignatureCount)
	m.Tip, m.TipHash, m.TipStateHash = ledger.Sequence, ledger.Hash, ledger.StateHash
	if ledger.Sequence == 1 {
		m.GenesisHash = ledger.Hash
	}
}
