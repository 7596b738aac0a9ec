package envelope

import (
	"strings"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine"
)

const (
	maxDataBytes       = 64
	maxHomeDomainBytes = 32
)

// Operation is one parsed operation. Fields that its type does not have are zero.
type Operation struct {
	Type        xdr.OperationType
	HasSource   bool       // whether the operation names its own source
	Source      *AccountID // the transaction's source unless HasSource
	Destination *AccountID // CreateAccount, Payment, AccountMerge
	Asset       Asset      // Payment, ChangeTrust
	Amount      int64      // startingBalance, amount, limit or bumpTo
	DataName    []byte     // ManageData
	DataValue   []byte     // ManageData; nil removes the entry
	Options     *Options   // SetOptions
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
	if o.HasSource = r.readBool(); o.HasSource {
		o.Source = r.readMuxedAccount()
	}
	switch o.Type = xdr.OperationType(r.readUint32()); o.Type {
	case xdr.OperationTypeCreateAccount:
		o.Destination, o.Amount = r.readAccountID(), r.readInt64()
	case xdr.OperationTypePayment:
		o.Destination, o.Asset, o.Amount = r.readMuxedAccount(), r.readAsset(false), r.readInt64()
	case xdr.OperationTypeChangeTrust:
		o.Asset, o.Amount = r.readAsset(true), r.readInt64()
	case xdr.OperationTypeAccountMerge:
		o.Destination = r.readMuxedAccount()
	case xdr.OperationTypeBumpSequence:
		o.Amount = r.readInt64()
	case xdr.OperationTypeManageData:
		o.DataName = r.readOpaque(maxDataBytes)
		if r.readBool() {
			o.DataValue = r.readOpaque(maxDataBytes)
		}
	case xdr.OperationTypeSetOptions:
		o.Options = parseOptions(r)
	default:
		if o.Type.ValidEnum(int32(o.Type)) {
			r.fail(&engine.UnsupportedError{Feature: FormatOperationType(o.Type)})
		}
		r.reject("operation type", uint32(o.Type))
	}
}

func parseOptions(r *reader) *Options {
	options := new(Options)
	if r.readBool() {
		options.InflationDestination = r.readAccountID()
	}
	options.ClearFlags, options.SetFlags = r.readOptionalUint32(), r.readOptionalUint32()
	for index := range options.Thresholds {
		options.Thresholds[index] = r.readOptionalUint32()
	}
	if r.readBool() {
		options.HomeDomain = r.readOpaque(maxHomeDomainBytes)
	}
	if r.readBool() {
		options.SignerKey, options.SignerWeight = r.readSignerKey(), r.readUint32()
	}
	return options
}

func (r *reader) readOptionalUint32() OptionalUint32 {
	if !r.readBool() {
		return OptionalUint32{}
	}
	return OptionalUint32{IsSet: true, Value: r.readUint32()}
}
