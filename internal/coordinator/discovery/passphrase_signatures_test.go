package discovery

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/subtle"
	"net/http"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stellar/go-stellar-sdk/network"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil"
)

var testSigningKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// signEnvelope returns the signature of testSigningKey for passphrase, and the hash that it covers.
func signEnvelope(t *testing.T, envelope xdr.TransactionEnvelope, passphrase string) ([]xdr.DecoratedSignature, [32]byte) {
	hash, err := network.HashTransactionInEnvelope(envelope, passphrase)
	require.NoError(t, err)
	return []xdr.DecoratedSignature{{Hint: getSignatureHint([32]byte(testSigningKey[ed25519.SeedSize:])), Signature: ed25519.Sign(testSigningKey, hash[:])}}, hash
}

// newSignedLedgers returns an empty ledger of previousVersion, and one of version 8 or later with envelopes.
func newSignedLedgers(t *testing.T, previousVersion uint32, envelopes []xdr.TransactionEnvelope) (ledgers []chain.Ledger) {
	for index, version := range []uint32{previousVersion, max(previousVersion, 8)} {
		header, err := xdr.LedgerHeaderHistoryEntry{Header: xdr.LedgerHeader{LedgerVersion: xdr.Uint32(version), LedgerSeq: xdr.Uint32(64 + index)}}.MarshalBinary()
		require.NoError(t, err)
		hash := sha256.Sum256(header[sha256.Size : len(header)-4])
		copy(header, hash[:])
		ledgers = append(ledgers, chain.Ledger{Sequence: chain.Sequence(64 + index), Header: header})
	}
	var err error
	ledgers[1].Transactions, err = xdr.TransactionHistoryEntry{LedgerSeq: 65, TxSet: xdr.TransactionSet{Txs: envelopes}}.MarshalBinary()
	require.NoError(t, err)
	return ledgers
}

func TestSignaturesProveOnlyTheRightPassphrase(t *testing.T) {
	const right, wrong = "right", "wrong"
	key := xdr.Uint256(testSigningKey[ed25519.SeedSize:])
	newUnsigned := func(source xdr.Uint256) xdr.TransactionEnvelope {
		return xdr.TransactionEnvelope{Type: xdr.EnvelopeTypeEnvelopeTypeTx, V1: &xdr.TransactionV1Envelope{Tx: xdr.Transaction{SourceAccount: xdr.MuxedAccount{Ed25519: &source}}}}
	}
	newSigned := func(source xdr.Uint256, passphrase string) xdr.TransactionEnvelope {
		envelope := newUnsigned(source)
		envelope.V1.Signatures, _ = signEnvelope(t, envelope, passphrase)
		return envelope
	}
	plain, foreign, otherSigner, preauthorized := newSigned(key, right), newSigned(key, wrong), newSigned(xdr.Uint256{9}, right), newUnsigned(key)
	version0 := xdr.TransactionEnvelope{V0: &xdr.TransactionV0Envelope{Tx: xdr.TransactionV0{SourceAccountEd25519: key}}}
	version0.V0.Signatures, _ = signEnvelope(t, version0, right)
	feeBump := xdr.TransactionEnvelope{Type: xdr.EnvelopeTypeEnvelopeTypeTxFeeBump, FeeBump: &xdr.FeeBumpTransactionEnvelope{Tx: xdr.FeeBumpTransaction{
		FeeSource: xdr.MuxedAccount{Type: xdr.CryptoKeyTypeKeyTypeMuxedEd25519, Med25519: &xdr.MuxedAccountMed25519{Id: 1, Ed25519: key}},
		InnerTx:   xdr.FeeBumpTransactionInnerTx{Type: xdr.EnvelopeTypeEnvelopeTypeTx, V1: otherSigner.V1},
	}}}
	feeBump.FeeBump.Signatures, _ = signEnvelope(t, feeBump, right)
	preimage, payload, smallOrder := newSigned(key, wrong), newSigned(key, wrong), newUnsigned(xdr.Uint256{1})
	preimage.V1.Signatures[0].Hint = getSignatureHint(sha256.Sum256(preimage.V1.Signatures[0].Signature))
	_, foreignHash := signEnvelope(t, payload, wrong)
	subtle.XORBytes(payload.V1.Signatures[0].Hint[:], key[28:], foreignHash[28:])
	smallOrder.V1.Signatures = []xdr.DecoratedSignature{{Signature: append([]byte{1}, make([]byte, 63)...)}} // The key and R are the identity, and S is 0.

	for name, test := range map[string]struct {
		previousVersion uint32
		envelopes       []xdr.TransactionEnvelope
		isProven        bool
	}{
		"version 0 envelope":          {1, []xdr.TransactionEnvelope{version0}, true},
		"fee bump of a muxed account": {13, []xdr.TransactionEnvelope{feeBump}, true},
		"mostly other signers":        {19, []xdr.TransactionEnvelope{otherSigner, preauthorized, plain}, true},
		"mostly foreign preimages":    {19, []xdr.TransactionEnvelope{preimage, preimage, plain}, true},
		"mostly foreign payloads":     {19, []xdr.TransactionEnvelope{payload, payload, plain}, true},
		"upgrade from protocol 7":     {7, []xdr.TransactionEnvelope{foreign}, false},
		"key of small order":          {1, []xdr.TransactionEnvelope{smallOrder}, false},
	} {
		proof := newSignatureProof(newSignedLedgers(t, test.previousVersion, test.envelopes))
		for passphrase, expected := range map[string]bool{right: test.isProven, wrong: false} {
			if actual := proof != nil && proof.matches(passphrase); actual != expected {
				t.Errorf("%s, passphrase %q: expected isProven=%t, actual %t", name, passphrase, expected, actual)
			}
		}
	}
}

func TestSignatureProofContinuesBelowAMissingTransactionsFile(t *testing.T) {
	t.Parallel()
	source, missingPath := generatortest.Generate(t, 1023, 1), regexp.MustCompile("/results/|ledger-000001ff|transactions-000003ff")
	finder := newTestFinder(t, source, func(writer http.ResponseWriter, request *http.Request) {
		if missingPath.MatchString(request.URL.Path) {
			http.NotFound(writer, request)
		} else {
			http.ServeFile(writer, request, filepath.Join(source.ArchiveDirectory, request.URL.Path))
		}
	})
	testutil.WaitUntil(t, "the search finds the passphrase", func() bool {
		return finder.runAttempt(t.Context()) && finder.search.passphrase == source.Manifest.Passphrase
	})
}
