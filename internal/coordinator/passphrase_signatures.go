package coordinator

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

const (
	// maxSignedEnvelopes bounds the transactions whose signatures are verified for each candidate.
	maxSignedEnvelopes = 256
	// versionWithoutSignatureChecks is the protocol that accepted any signature.
	versionWithoutSignatureChecks = 7
)

// newSignatureProof returns a proof that accepts the passphrase under which most transactions of ledgers
// are signed by their source, or nil without any. The headers and transactions must be proven.
func newSignatureProof(ledgers []chain.Ledger) *passphraseProof {
	var envelopes [][]byte
	var previousVersion uint32
	for index, ledger := range ledgers {
		header, err := archive.ParseHeader(ledger.Header)
		if err != nil {
			return nil
		}
		// The version of the previous ledger decides which transactions are valid.
		if index > 0 && previousVersion != versionWithoutSignatureChecks && header.HasResults() && len(envelopes) < maxSignedEnvelopes {
			if envelopes, err = archive.AppendEnvelopes(envelopes, ledger.Transactions); err != nil {
				return nil
			}
		}
		previousVersion = header.Version
	}
	if envelopes = envelopes[:min(len(envelopes), maxSignedEnvelopes)]; len(envelopes) == 0 {
		return nil
	}
	return &passphraseProof{ledgers[len(ledgers)-1].Sequence, func(passphrase string) bool {
		networkID, signedCount := archive.ComputeNetworkID(passphrase), 0
		for _, envelope := range envelopes {
			if isSignedBySource(envelope, networkID) {
				signedCount++
			}
		}
		return 2*signedCount > len(envelopes)
	}}
}

// isSignedBySource reports whether the master key of the account that pays for a transaction has signed it for networkID. A network refuses
// unused signatures, so one for another network could be present only as the preimage of a hash signer or as a signed payload. Neither counts.
func isSignedBySource(encoded []byte, networkID chain.Hash) bool {
	var envelope xdr.TransactionEnvelope
	hash, err := archive.ComputeTransactionHash(networkID, encoded)
	if err != nil || envelope.UnmarshalBinary(encoded) != nil {
		return false
	}
	source, signatures := envelope.SourceAccount(), envelope.Signatures()
	if envelope.IsFeeBump() {
		source, signatures = envelope.FeeBumpAccount(), envelope.FeeBumpSignatures()
	}
	key := source.ToAccountId().MustEd25519()
	// The hint of a signed payload is that of the key XOR that of the payload.
	return getSignatureHint(hash) != xdr.SignatureHint{} && slices.ContainsFunc(signatures, func(signature xdr.DecoratedSignature) bool {
		return signature.Hint == getSignatureHint(key) && signature.Hint != getSignatureHint(sha256.Sum256(signature.Signature)) &&
			ed25519.Verify(key[:], hash[:], signature.Signature)
	})
}

func getSignatureHint(value [32]byte) xdr.SignatureHint {
	return xdr.SignatureHint(value[len(value)-len(xdr.SignatureHint{}):])
}
