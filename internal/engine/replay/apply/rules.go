package apply

import (
	"fmt"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
)

// IsProtocolSupported reports whether ledgers can be closed under version.
// It lists only versions for which the engine reproduces stellar-core's output.
func IsProtocolSupported(version uint32) bool {
	switch version {
	case 0, 1, 11, 12, 18, 19:
		return true
	}
	return false
}

// rules holds every difference in transaction processing between the supported protocol versions.
type rules struct {
	version uint32

	// isLegacy selects the rules before protocol 10: the fee step consumes the
	// sequence number, and only the transactions that findLegacyRestriction
	// accepts are implemented.
	isLegacy bool
	// hasSurgePricing charges the ledger's base fee instead of the whole bid.
	hasSurgePricing bool
	// hasV1Envelopes replaces V0 envelopes and adds fee bumps and muxed accounts.
	hasV1Envelopes bool
	// removesSignersOnFailure removes pre-authorized signers after any validation failure.
	removesSignersOnFailure bool
	paymentRequiresIssuer   bool
	// rollsBackFailedOperation hides the partial changes of a failed operation from later ones.
	rollsBackFailedOperation bool
	minStartingBalance       int64
	isSelfTrustMalformed     bool
	accountFlagsMask         uint32
	// hasV2Preconditions adds PreconditionsV2, signed payload signers, seqLedger and seqTime.
	hasV2Preconditions bool
}

func getRules(version uint32) rules {
	r := rules{
		version:                  version,
		isLegacy:                 version < 10,
		hasSurgePricing:          version >= 11,
		hasV1Envelopes:           version >= 13,
		removesSignersOnFailure:  version >= 13,
		paymentRequiresIssuer:    version < 13,
		rollsBackFailedOperation: version >= 14,
		isSelfTrustMalformed:     version >= 16,
		accountFlagsMask:         xdr.MaskAccountFlags,
		hasV2Preconditions:       version >= 19,
	}
	if version < 14 {
		r.minStartingBalance = 1
	}
	if version >= 17 {
		r.accountFlagsMask = xdr.MaskAccountFlagsV17
	}
	return r
}

// findRestriction names a feature of tx that is not implemented under r, or returns "".
func (r *rules) findRestriction(tx *envelope.Transaction) string {
	if tx.IsFeeBump() && !r.hasV1Envelopes {
		return r.formatFeature("a fee bump")
	}
	if r.isLegacy {
		for index := range tx.Operations {
			if feature := findLegacyRestriction(tx, &tx.Operations[index]); feature != "" {
				return r.formatFeature(feature)
			}
		}
	}
	return ""
}

// findLegacyRestriction excludes what stellar-core's defects before protocol 10
// affect, such as its stale copy of the transaction's source account. Failed
// transactions are refused as well, after they ran.
func findLegacyRestriction(tx *envelope.Transaction, op *envelope.Operation) string {
	switch {
	case *op.Source != *tx.Source:
		return "an operation source other than the transaction source"
	case op.Type == xdr.OperationTypePayment && !op.Asset.IsNative():
		return "a credit payment"
	case op.Type == xdr.OperationTypeSetOptions && op.Options.SignerKey != nil:
		return "a signer change"
	case op.Type == xdr.OperationTypeCreateAccount, op.Type == xdr.OperationTypePayment,
		op.Type == xdr.OperationTypeSetOptions, op.Type == xdr.OperationTypeChangeTrust:
		return ""
	}
	return envelope.FormatOperationType(op.Type)
}

func (r *rules) formatFeature(feature string) string {
	return fmt.Sprintf("%s at protocol %d", feature, r.version)
}
