package replay

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/signature"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// PrepareInput implements engine.Preparer. It verifies the signatures that are by the master key of
// a source account, since only those keys are known without the state. If one is invalid, it sets nothing.
func (e *Engine) PrepareInput(ledgers []chain.Ledger) bool {
	networkID, transactionCount := archive.ComputeNetworkID(e.options.Passphrase), 0
	for index := range ledgers {
		transactionCount += countEnvelopes(ledgers[index].Transactions)
	}
	deferred := e.signatures.NewDeferred(transactionCount)
	fingerprints := make([][]uint64, len(ledgers))
	var tx envelope.Transaction
	for index := range ledgers {
		envelopes := getEnvelopes(ledgers[index].Transactions)
		for ; len(envelopes) > 0 && tx.Parse(&networkID, envelopes) == nil; envelopes = envelopes[len(tx.Envelope):] {
			for _, candidate := range tx.Signatures {
				if key := findSourceKey(&tx, candidate); key != nil {
					signed := (*[ed25519.SignatureSize]byte)(candidate.Bytes)
					deferred.Verify(key, tx.InnerHash[:], signed)
					fingerprints[index] = append(fingerprints[index], signature.ComputeFingerprint(key, tx.InnerHash[:], signed))
				}
			}
		}
	}
	if !deferred.Wait() {
		return true
	}
	for index := range ledgers {
		slices.Sort(fingerprints[index])
		ledgers[index].VerifiedSignatures = fingerprints[index]
	}
	return true
}

// findSourceKey returns the key of the source account of tx, or of one of its operations, that has the hint of candidate, or nil.
func findSourceKey(tx *envelope.Transaction, candidate envelope.Signature) *[32]byte {
	if len(candidate.Bytes) != ed25519.SignatureSize {
		return nil
	}
	hasHint := func(id *envelope.AccountID) bool { return binary.BigEndian.Uint32(id[len(id)-4:]) == candidate.Hint }
	if hasHint(tx.Source) {
		return tx.Source
	}
	for index := range tx.Operations {
		if source := tx.Operations[index].Source; hasHint(source) {
			return source
		}
	}
	return nil
}

// skipVerified returns verifier, less the signatures that PrepareInput has verified. The exact rule skips none.
func skipVerified(verifier signature.Verifier, ledger *chain.Ledger) signature.Verifier {
	if _, isExact := verifier.(signature.Exact); isExact || len(ledger.VerifiedSignatures) == 0 {
		return verifier
	}
	return signature.Verified{Fingerprints: ledger.VerifiedSignatures, Fallback: verifier}
}
