package generator

import "ledgersync/internal/stellar/chain"

// The first protocol with each feature that a generated chain uses.
const (
	protocolData         = 2
	protocolWithoutData  = 3  // the only one in which ManageData is an internal error
	protocolLiabilities  = 10 // also BumpSequence, and signature checks before the first operation
	protocolBuyOffers    = 11
	protocolStrictSend   = 12 // also the first without Inflation
	protocolFeeBumps     = 13 // also V1 envelopes, muxed accounts and AUTHORIZED_TO_MAINTAIN_LIABILITIES
	protocolSponsorship  = 14 // also claimable balances
	protocolClawback     = 17 // also SetTrustLineFlags
	protocolPools        = 18
	protocolLedgerBounds = 19
)

// protocolSelfPaymentChecks is the first protocol in which a payment of a credit to its source can fail.
const protocolSelfPaymentChecks = 3

// Network parameters of a generated chain.
const (
	upgradeLedger   = 2
	baseFee         = 100
	baseReserve     = 5_000_000
	stroopsPerLumen = 10_000_000
	totalCoins      = 1_000_000_000_000_000_000
	// firstCloseTime is 2015-10-01T00:00:00Z.
	firstCloseTime       = 1_443_657_600
	closeIntervalSeconds = 5
)

const (
	// rootAccount is the network's root account. It is never merged or locked.
	rootAccount = 0
	// absentAccount is the first of the account indexes that are never created.
	absentAccount = 1 << 31
	// assetCount is the number of issued assets. Account i issues asset i.
	assetCount = 4
	// unissuedAsset has an issuer that does not exist and no trust lines.
	unissuedAsset = assetCount
	// dataNameCount is the number of data entries that an account may have.
	// The name with this index is never created.
	dataNameCount  = 4
	maxSignerCount = 2
	// maxOperationCount is reached by a merge that first removes every subentry.
	maxOperationCount = 2*assetCount + dataNameCount + 1
)

type operationKind uint8

const (
	createAccount operationKind = iota // destination, amount
	payNative                          // destination, amount
	payCredit                          // destination, item is the asset, amount
	changeTrust                        // item is the asset, amount is the limit
	setData                            // item is the name
	deleteData                         // item is the name
	mergeAccount                       // destination
	bumpSequence                       // amount is the new sequence number
	setHomeDomain
	setSigner     // item is the signer, amount is its weight
	setThresholds // amount is all three thresholds
)

// operationPlan is an operation without keys. Accounts are indexes.
type operationPlan struct {
	kind        operationKind
	item        uint8
	bySecondary bool // the source is transactionPlan.secondary
	destination uint32
	amount      int64
}

// party is an account that signs. With signers, any two of its keys sign;
// without, its master key does.
type party struct {
	account     uint32
	signerCount uint8
}

// transactionPlan is everything that depends on ledger state in a transaction.
type transactionPlan struct {
	source, secondary, feeSource party
	// channel, unless it is 0, replaces source as the source of the transaction but not of its operations. It has no signers.
	channel   uint32
	isFeeBump bool
	fails     bool
	// isDeposit is a payment that names its beneficiary by a memo or a muxed account.
	isDeposit      bool
	feeRate        uint32 // bid per operation
	sequenceNumber int64
	// variation seeds the details that affect no outcome, such as the memo.
	variation uint64
	// A transaction has either operations, a script or a call.
	operations []operationPlan
	script     scriptPlan
	call       callPlan
}

// getSender returns the source account of the envelope.
func (t *transactionPlan) getSender() party {
	if t.channel != 0 {
		return party{account: t.channel}
	}
	return t.source
}

// getFeeBid returns the most that the fee source of t pays.
func (t *transactionPlan) getFeeBid(operationCount int) int64 {
	if t.isFeeBump {
		return 2 * int64(t.feeRate) * int64(operationCount+1)
	}
	return int64(t.feeRate) * int64(operationCount)
}

// ledgerPlan is one ledger before signing.
type ledgerPlan struct {
	sequence     chain.Sequence
	closeTime    uint64
	protocol     uint32 // under which the transactions execute
	transactions []transactionPlan
}
