package apply

import (
	"math"

	"github.com/stellar/go-stellar-sdk/xdr"
)

// MaxProtocol is the last protocol version under which whole ledgers can be
// closed. Under later versions, only classic transactions can be applied.
const MaxProtocol = 19

// IsProtocolSupported reports whether ledgers can be closed under version.
func IsProtocolSupported(version uint32) bool { return version <= MaxProtocol }

// rules holds every difference in transaction processing between protocol
// versions. Defects of stellar-core are rules too, since they are part of history.
type rules struct {
	version uint32

	// Transactions.

	// hasStaleSource: a copy of the transaction's source overwrites the entry whenever an operation loads it as its source.
	hasStaleSource bool
	// acceptsAnySignature: every signature check passes, and pre-authorized signers stay.
	acceptsAnySignature bool
	// countsFeeTwice: the balance check at apply time subtracts the bid again.
	countsFeeTwice bool
	// consumesSequenceWithFee: the fee step consumes the sequence number, which is not checked again.
	consumesSequenceWithFee bool
	// checksSignaturesLate: an operation's signatures are checked just before it runs. Unused
	// signatures and pre-authorized signers are handled after all operations have succeeded.
	checksSignaturesLate bool
	// maxSignerWeight limits both new signers and what an existing signer counts.
	maxSignerWeight uint32
	// hasSurgePricing: the ledger's base fee is charged instead of the whole bid.
	hasSurgePricing bool
	// hasV1Envelopes: V1 envelopes, fee bumps and muxed accounts replace V0 envelopes.
	hasV1Envelopes bool
	// removesSignersOnFailure: pre-authorized signers are removed after any validation failure.
	removesSignersOnFailure bool
	// rollsBackFailedOperation: later operations do not see the partial changes of a failed one.
	rollsBackFailedOperation bool
	// hasV2Preconditions: PreconditionsV2, signed payload signers, seqLedger and seqTime exist.
	hasV2Preconditions bool
	// reportsInnerFee: the inner result of a fee bump states a fee, which nobody pays.
	reportsInnerFee bool

	// Reserves.

	// wrapsMinBalance: the minimum balance is computed in 32 bits.
	wrapsMinBalance bool
	// hasLiabilities: offers reserve balances and limits, and trades round by the rule of protocol 10.
	hasLiabilities bool
	// forbidsLiabilityIncrease: an upgrade fails if it would raise the liabilities of a trust line.
	forbidsLiabilityIncrease bool
	maxSubentries            int64
	hasSponsorship           bool
	// limitsReserveSum: numSponsoring plus numSubEntries must fit 32 bits.
	limitsReserveSum bool

	// Offers and payments.

	// roundsPaymentDown: what a taker pays is rounded down, by the first rounding rule.
	roundsPaymentDown bool
	// keepsLastUnit: an offer that is limited by its own proceeds does not lose a unit to rounding.
	keepsLastUnit bool
	// reservesForNativeOffer: a new offer that sells lumens sets its reserve aside before it crosses.
	reservesForNativeOffer bool
	// emptyOfferCode is the result of an offer operation with ID 0 and amount 0.
	emptyOfferCode         xdr.ManageSellOfferResultCode
	rejectsNegativeOfferID bool
	maxCrossedOffers       int
	// requiresIssuer: payments and offers fail if an issuer does not exist.
	requiresIssuer bool
	// skipsCreditSelfPayment: a payment of any asset to its source succeeds unchecked.
	skipsCreditSelfPayment bool
	// reportsNativeLineFull: overflow of a native destination is LINE_FULL instead of MALFORMED.
	reportsNativeLineFull bool
	// hasPools: liquidity pools exist, and results name offers in the ORDER_BOOK form of ClaimAtom.
	hasPools bool

	// Accounts and trust lines.

	minStartingBalance int64
	hasHashSigners     bool
	accountFlagsMask   uint32
	lineFlagsMask      xdr.TrustLineFlags
	hasClawback        bool
	// allowsSelfTrust: ChangeTrust and AllowTrust on oneself can succeed, without effect.
	allowsSelfTrust        bool
	isSelfTrustMalformed   bool
	isNativeTrustMalformed bool
	// allowTrustNeedsAuthRequired: AllowTrust fails unless the issuer has AUTH_REQUIRED.
	allowTrustNeedsAuthRequired bool
	hasDataEntries              bool
	// abortsManageData: ManageData is an internal error.
	abortsManageData bool
	// mergeChecksStoredSource: a merge fails if the stored source is already merged.
	mergeChecksStoredSource bool
	// mergesStoredBalance: a merge transfers the stored balance, not that of the stale copy.
	mergesStoredBalance bool
	mergeChecksSequence bool
	// abortsMergeIntoSponsor: a merge into the sponsor of the account or of a signer is an internal error.
	abortsMergeIntoSponsor bool
	// inflationMintsPayouts: totalCoins grows by the payouts, which include the fee pool.
	inflationMintsPayouts bool
}

func getRules(version uint32) rules {
	return rules{
		version: version,

		hasStaleSource:           version < 8,
		acceptsAnySignature:      version == 7,
		countsFeeTwice:           version < 9,
		consumesSequenceWithFee:  version < 10,
		checksSignaturesLate:     version < 10,
		maxSignerWeight:          choose[uint32](version < 10, math.MaxUint32, math.MaxUint8),
		hasSurgePricing:          version >= 11,
		hasV1Envelopes:           version >= 13,
		removesSignersOnFailure:  version >= 13,
		rollsBackFailedOperation: version >= 14,
		hasV2Preconditions:       version >= 19,
		reportsInnerFee:          version < 25,

		wrapsMinBalance:          version < 9,
		hasLiabilities:           version >= 10,
		forbidsLiabilityIncrease: version >= 11,
		maxSubentries:            choose[int64](version < 11, math.MaxInt64, 1000),
		hasSponsorship:           version >= 14,
		limitsReserveSum:         version >= 18,

		roundsPaymentDown:      version < 3,
		keepsLastUnit:          version >= 29,
		reservesForNativeOffer: version >= 9,
		emptyOfferCode: choose(version < 3, xdr.ManageSellOfferResultCodeManageSellOfferSuccess,
			choose(version < 11, xdr.ManageSellOfferResultCodeManageSellOfferNotFound, xdr.ManageSellOfferResultCodeManageSellOfferMalformed)),
		rejectsNegativeOfferID: version >= 15,
		maxCrossedOffers:       choose(version < 11, math.MaxInt, 1000),
		requiresIssuer:         version < 13,
		skipsCreditSelfPayment: version < 3,
		reportsNativeLineFull:  version >= 11,
		hasPools:               version >= 18,

		minStartingBalance: choose[int64](version < 14, 1, 0),
		hasHashSigners:     version >= 3,
		accountFlagsMask:   choose[uint32](version < 17, xdr.MaskAccountFlags, xdr.MaskAccountFlagsV17),
		lineFlagsMask: choose(version < 13, xdr.MaskTrustlineFlags,
			choose[xdr.TrustLineFlags](version < 17, xdr.MaskTrustlineFlagsV13, xdr.MaskTrustlineFlagsV17)),
		hasClawback:                 version >= 17,
		allowsSelfTrust:             version < 3,
		isSelfTrustMalformed:        version >= 16,
		isNativeTrustMalformed:      version >= 10,
		allowTrustNeedsAuthRequired: version < 16,
		hasDataEntries:              version >= 2,
		abortsManageData:            version == 3,
		mergeChecksStoredSource:     version >= 5 && version < 8,
		mergesStoredBalance:         version >= 6 && version < 8,
		mergeChecksSequence:         version >= 10,
		abortsMergeIntoSponsor:      version < 16,
		inflationMintsPayouts:       version < 8,
	}
}

// isOperationSupported reports whether an operation exists under r and the header flags leave it enabled.
func (r *rules) isOperationSupported(kind xdr.OperationType, flags xdr.LedgerHeaderFlags) bool {
	switch kind {
	case xdr.OperationTypeInflation:
		return r.version < 12
	case xdr.OperationTypeBumpSequence:
		return r.version >= 10
	case xdr.OperationTypeManageBuyOffer:
		return r.version >= 11
	case xdr.OperationTypePathPaymentStrictSend:
		return r.version >= 12
	case xdr.OperationTypeCreateClaimableBalance, xdr.OperationTypeClaimClaimableBalance, xdr.OperationTypeBeginSponsoringFutureReserves,
		xdr.OperationTypeEndSponsoringFutureReserves, xdr.OperationTypeRevokeSponsorship:
		return r.hasSponsorship
	case xdr.OperationTypeClawback, xdr.OperationTypeClawbackClaimableBalance, xdr.OperationTypeSetTrustLineFlags:
		return r.hasClawback
	case xdr.OperationTypeLiquidityPoolDeposit:
		return r.hasPools && flags&xdr.LedgerHeaderFlagsDisableLiquidityPoolDepositFlag == 0
	case xdr.OperationTypeLiquidityPoolWithdraw:
		return r.hasPools && flags&xdr.LedgerHeaderFlagsDisableLiquidityPoolWithdrawalFlag == 0
	}
	return true
}

// AreHeaderFlagsSupported reports whether an upgrade can set the header's flags under version.
func AreHeaderFlagsSupported(version uint32) bool { return getRules(version).hasPools }

func choose[T any](condition bool, ifTrue, ifFalse T) T {
	if condition {
		return ifTrue
	}
	return ifFalse
}
