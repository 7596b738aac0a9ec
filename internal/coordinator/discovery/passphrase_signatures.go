package discovery

import (
	"crypto/sha256"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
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

// signedEnvelope is a transaction with signatures that name the master key of the account that pays for it.
type signedEnvelope struct {
	encoded    []byte
	key        [ed25519.PublicKeySize]byte
	signatures [][ed25519.SignatureSize]byte
}

// newSignatureProof returns a proof that accepts the passphrase under which most signedEnvelope
// values of ledgers are valid, or nil without any. The headers and transactions must be proven.
func newSignatureProof(ledgers []chain.Ledger) *passphraseProof {
	var signed []signedEnvelope
	for _, ledger := range listSignedLedgers(ledgers) {
		envelopes, err := archive.AppendEnvelopes(nil, ledger.Transactions)
		if err != nil {
			return nil
		}
		for index := 0; index < len(envelopes) && len(signed) < maxSignedEnvelopes; index++ {
			if envelope := parseSignedEnvelope(envelopes[index]); len(envelope.signatures) > 0 {
				signed = append(signed, envelope)
			}
		}
	}
	if len(signed) == 0 {
		return nil
	}
	return &passphraseProof{ledgers[len(ledgers)-1].Sequence, func(passphrase string) bool {
		networkID, validCount := archive.ComputeNetworkID(passphrase), 0
		for _, envelope := range signed {
			if envelope.isValid(networkID) {
				validCount++
			}
		}
		return 2*validCount > len(signed)
	}}
}

// listSignedLedgers returns those of consecutive ledgers with transactions whose signatures the validators
// have checked. The version of the previous ledger decides that, so the first is never among them.
func listSignedLedgers(ledgers []chain.Ledger) (signed []chain.Ledger) {
	for index, ledger := range ledgers[1:] {
		if previous, err := archive.ParseHeader(ledgers[index].Header); err == nil && previous.Version != versionWithoutSignatureChecks && hasTransactions(ledger) {
			signed = append(signed, ledger)
		}
	}
	return signed
}

// parseSignedEnvelope returns no signatures for a transaction that only other signers authorize. A network refuses unused signatures,
// so one for another network could be present only as the preimage of a hash signer, which is omitted, or as a signed payload.
func parseSignedEnvelope(encoded []byte) signedEnvelope {
	var envelope xdr.TransactionEnvelope
	if envelope.UnmarshalBinary(encoded) != nil {
		return signedEnvelope{}
	}
	source, signatures := envelope.SourceAccount(), envelope.Signatures()
	if envelope.IsFeeBump() {
		source, signatures = envelope.FeeBumpAccount(), envelope.FeeBumpSignatures()
	}
	signed := signedEnvelope{encoded: encoded, key: source.ToAccountId().MustEd25519()}
	for _, decorated := range signatures {
		if decorated.Hint == getSignatureHint(signed.key) && decorated.Hint != getSignatureHint(sha256.Sum256(decorated.Signature)) && len(decorated.Signature) == ed25519.SignatureSize {
			signed.signatures = append(signed.signatures, [ed25519.SignatureSize]byte(decorated.Signature))
		}
	}
	return signed
}

// isValid reports whether e.key has signed the transaction for networkID, and not as a signed payload.
func (e *signedEnvelope) isValid(networkID chain.Hash) bool {
	hash, err := archive.ComputeTransactionHash(networkID, e.encoded)
	// The hint of a signed payload is that of the key XOR that of the payload.
	return err == nil && getSignatureHint(hash) != xdr.SignatureHint{} && slices.ContainsFunc(e.signatures, func(value [ed25519.SignatureSize]byte) bool {
		return ed25519.Verify(e.key[:], hash[:], value[:]) // Unlike crypto/ed25519, it rejects a key of small order, which signs every hash at once.
	})
}

func getSignatureHint(value [32]byte) xdr.SignatureHint {
	return xdr.SignatureHint(value[len(value)-len(xdr.SignatureHint{}):])
}
