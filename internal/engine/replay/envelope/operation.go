package envelope

import (
	"cmp"
	"strings"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/xdrcursor"
)

const (
	maxDataBytes       = 64
	maxHomeDomainBytes = 32
)

// Operation is one parsed operation. Fields that its type does not have are zero.
type Operation struct {
	Type      xdr.OperationType
	HasSource bool // whether the operation names its own source
	// IsDestinationMuxed is set for Clawback only, the one operation whose result depends on it.
	IsDestinationMuxed bool
	Source             *AccountID // the transaction's source unless HasSource
	// Destination is the other account: the recipient, the trustor, the sponsored
	// account, the holder in Clawback, or the signer's account in RevokeSponsorship.
	Destination *AccountID
	// Asset is the only asset, or the one that is sent or sold. In ChangeTrust it may be a pool.
	Asset Asset
	// CounterAsset is the asset that a path payment delivers or an offer buys.
	CounterAsset Asset
	// Amount is startingBalance, amount, buyAmount, limit, bumpTo, sendMax, sendAmount or maxAmountA.
	Amount int64
	// CounterAmount is destAmount, destMin or maxAmountB.
	CounterAmount int64
	OfferID       int64
	Price         Price // of an offer, or minPrice
	MaxPrice      Price
	MinAmounts    [2]int64  // LiquidityPoolWithdraw
	ID            *[32]byte // of a claimable balance or a pool
	// ClearFlags and SetFlags are trust line flags. AllowTrust has its authorize field in SetFlags.
	ClearFlags, SetFlags xdr.TrustLineFlags
	Path                 Path
	Claimants            Claimants
	LedgerKey            []byte    // RevokeSponsorship of an entry: an xdr(LedgerKey)
	SignerKey            SignerKey // RevokeSponsorship of a signer
	DataName             []byte    // ManageData
	DataValue            []byte    // ManageData; nil removes the entry
	Options              *Options  // SetOptions
}

// Price is a fraction.
type Price struct{ Numerator, Denominator int32 }

// IsValid reports whether both terms are positive.
func (p Price) IsValid() bool { return p.Numerator > 0 && p.Denominator > 0 }

// Invert returns the reciprocal.
func (p Price) Invert() Price { return Price{p.Denominator, p.Numerator} }

// Compare orders valid prices exactly.
func (p Price) Compare(other Price) int {
	return cmp.Compare(int64(p.Numerator)*int64(other.Denominator), int64(other.Numerator)*int64(p.Denominator))
}

// OptionalUint32 is an optional XDR field. Value is zero when it is not set.
type OptionalUint32 struct {
	IsSet bool
	Value uint32
}

// Options is the body of a SetOptions operation. Absent fields are nil.
type Options struct {
	InflationDestination *AccountID
	ClearFlags, SetFlags OptionalUint32
	Thresholds           [4]OptionalUint32 // indexed by xdr.ThresholdIndexes
	HomeDomain           []byte
	SignerKey            SignerKey
	SignerWeight         uint32
}

// FormatOperationType returns a name such as "operation ManageSellOffer".
func FormatOperationType(kind xdr.OperationType) string {
	return "operation " + strings.TrimPrefix(kind.String(), "OperationType")
}

func (o *Operation) parse(r *reader, transactionSource *AccountID) {
	o.Source = transactionSource
	if o.HasSource = r.ReadBool(); o.HasSource {
		o.Source = r.readMuxedAccount()
	}
	switch o.Type = xdr.OperationType(r.ReadUint32()); o.Type {
	case xdr.OperationTypeCreateAccount:
		o.Destination, o.Amount = r.readAccountID(), r.readInt64()
	case xdr.OperationTypePayment:
		o.Destination, o.Asset, o.Amount = r.readMuxedAccount(), r.readAsset(), r.readInt64()
	case xdr.OperationTypePathPaymentStrictReceive, xdr.OperationTypePathPaymentStrictSend:
		o.Asset, o.Amount, o.Destination = r.readAsset(), r.readInt64(), r.readMuxedAccount()
		o.CounterAsset, o.CounterAmount, o.Path = r.readAsset(), r.readInt64(), r.readPath()
	case xdr.OperationTypeManageSellOffer, xdr.OperationTypeManageBuyOffer, xdr.OperationTypeCreatePassiveSellOffer:
		o.Asset, o.CounterAsset, o.Amount, o.Price = r.readAsset(), r.readAsset(), r.readInt64(), r.readPrice()
		if o.Type != xdr.OperationTypeCreatePassiveSellOffer {
			o.OfferID = r.readInt64()
		}
	case xdr.OperationTypeSetOptions:
		o.Options = parseOptions(r)
	case xdr.OperationTypeChangeTrust:
		o.Asset, o.Amount = r.readChangeTrustAsset(), r.readInt64()
	case xdr.OperationTypeAllowTrust:
		o.Destination, o.Asset, o.SetFlags = r.readAccountID(), r.readAssetCode(o.Source), xdr.TrustLineFlags(r.ReadUint32())
	case xdr.OperationTypeAccountMerge:
		o.Destination = r.readMuxedAccount()
	case xdr.OperationTypeInflation, xdr.OperationTypeEndSponsoringFutureReserves:
	case xdr.OperationTypeManageData:
		o.DataName = r.ReadOpaque(maxDataBytes)
		if r.ReadBool() {
			o.DataValue = r.ReadOpaque(maxDataBytes)
		}
	case xdr.OperationTypeBumpSequence:
		o.Amount = r.readInt64()
	case xdr.OperationTypeCreateClaimableBalance:
		o.Asset, o.Amount, o.Claimants = r.readAsset(), r.readInt64(), r.readClaimants()
	case xdr.OperationTypeClaimClaimableBalance, xdr.OperationTypeClawbackClaimableBalance:
		r.expectUint32(uint32(xdr.ClaimableBalanceIdTypeClaimableBalanceIdTypeV0), "claimable balance ID type")
		o.ID = r.readKey()
	case xdr.OperationTypeBeginSponsoringFutureReserves:
		o.Destination = r.readAccountID()
	case xdr.OperationTypeRevokeSponsorship:
		if isSigner := r.ReadBool(); isSigner {
			o.Destination, o.SignerKey = r.readAccountID(), r.readSignerKey()
		} else {
			o.LedgerKey = r.readLedgerKey()
		}
	case xdr.OperationTypeClawback:
		o.Asset = r.readAsset()
		start := r.Cursor
		o.Destination = r.readMuxedAccount()
		o.IsDestinationMuxed = len(r.GetConsumed(start)) > accountIDBytes
		o.Amount = r.readInt64()
	case xdr.OperationTypeSetTrustLineFlags:
		o.Destination, o.Asset = r.readAccountID(), r.readAsset()
		o.ClearFlags, o.SetFlags = xdr.TrustLineFlags(r.ReadUint32()), xdr.TrustLineFlags(r.ReadUint32())
	case xdr.OperationTypeLiquidityPoolDeposit:
		o.ID, o.Amount, o.CounterAmount, o.Price, o.MaxPrice = r.readKey(), r.readInt64(), r.readInt64(), r.readPrice(), r.readPrice()
	case xdr.OperationTypeLiquidityPoolWithdraw:
		o.ID, o.Amount, o.MinAmounts = r.readKey(), r.readInt64(), [2]int64{r.readInt64(), r.readInt64()}
	default:
		if o.Type.ValidEnum(int32(o.Type)) {
			r.refuseFeature(FormatOperationType(o.Type))
		}
		r.reject("operation type", uint32(o.Type))
	}
}

func (r *reader) readPrice() Price { return Price{int32(r.ReadUint32()), int32(r.ReadUint32())} }

func (r *reader) readLedgerKey() []byte {
	key := xdrcursor.ReadValue[xdr.LedgerKeyView](&r.Cursor)
	if err := xdr.LedgerKeyView(key).ValidateFull(); err != nil {
		xdrcursor.Reject("invalid ledger key: %v", err)
	}
	return key
}

func parseOptions(r *reader) *Options {
	options := new(Options)
	if r.ReadBool() {
		options.InflationDestination = r.readAccountID()
	}
	options.ClearFlags, options.SetFlags = r.readOptionalUint32(), r.readOptionalUint32()
	for index := range options.Thresholds {
		options.Thresholds[index] = r.readOptionalUint32()
	}
	if r.ReadBool() {
		options.HomeDomain = r.ReadOpaque(maxHomeDomainBytes)
	}
	if r.ReadBool() {
		options.SignerKey, options.SignerWeight = r.readSignerKey(), r.ReadUint32()
	}
	return options
}

func (r *reader) readOptionalUint32() OptionalUint32 {
	if !r.ReadBool() {
		return OptionalUint32{}
	}
	return OptionalUint32{IsSet: true, Value: r.ReadUint32()}
}
