package decoded

import (
	"crypto/sha256"
	"fmt"
	"math/big"
	"slices"
	"strings"

	"github.com/stellar/go-stellar-sdk/amount"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
)

func (o *operation) describeContracts(body *xdr.OperationBody) (err error) {
	if body.ExtendFootprintTtlOp != nil {
		o.Fields["extend_to"] = body.ExtendFootprintTtlOp.ExtendTo
	}
	if body.InvokeHostFunctionOp == nil {
		return nil
	}
	f, function := o.Fields, &body.InvokeHostFunctionOp.HostFunction
	f["function"] = function.Type.String()
	switch {
	case function.InvokeContract != nil:
		call := function.InvokeContract
		f["function_name"], f["parameters"] = call.FunctionName, describeParameters(slices.Concat([]xdr.ScVal{
			{Type: xdr.ScValTypeScvAddress, Address: &call.ContractAddress}, {Type: xdr.ScValTypeScvSymbol, Sym: &call.FunctionName},
		}, call.Args))
		f["contract_id"], err = call.ContractAddress.String()
	case function.CreateContract != nil:
		err = f.setContractOrigin(function.CreateContract.ContractIdPreimage)
	case function.CreateContractV2 != nil:
		f["parameters"] = describeParameters(function.CreateContractV2.ConstructorArgs)
		err = f.setContractOrigin(function.CreateContractV2.ContractIdPreimage)
	case function.Wasm != nil:
		f["wasm_hash"] = chain.Hash(sha256.Sum256(*function.Wasm))
	}
	if o.transaction.Stored.Meta != nil {
		f["asset_balance_changes"] = describeEach(o.movements, describeBalanceChange)
	}
	return err
}

func (f Fields) setContractOrigin(preimage xdr.ContractIdPreimage) (err error) {
	if preimage.FromAsset != nil {
		f["asset"] = ledgerview.NewAsset(*preimage.FromAsset).FormatCanonical()
		return nil
	}
	f["salt"] = new(big.Int).SetBytes(preimage.FromAddress.Salt[:]).String()
	f["address"], err = preimage.FromAddress.Address.String()
	return err
}

// describeParameters gives each SCVal as Horizon does, in XDR, and also decoded.
func describeParameters(values []xdr.ScVal) []Fields {
	return describeEach(values, func(value *xdr.ScVal) Fields {
		typeName, _ := value.ArmForSwitch(int32(value.Type))
		encoded, _ := value.MarshalBinary() // it was decoded from XDR
		return Fields{"type": typeName, "value": encoded, "decoded": describeValue(value)}
	})
}

// describeValue returns a list for a vector or a map, and text for any other value.
func describeValue(value *xdr.ScVal) any {
	if elements, _ := value.GetVec(); elements != nil {
		described := make([]any, len(*elements))
		for index := range described {
			described[index] = describeValue(&(*elements)[index])
		}
		return described
	}
	if entries, _ := value.GetMap(); entries != nil {
		return describeEach(*entries, func(entry *xdr.ScMapEntry) Fields {
			return Fields{"key": describeValue(&entry.Key), "value": describeValue(&entry.Val)}
		})
	}
	switch value.Type {
	case xdr.ScValTypeScvBool:
		return *value.B
	case xdr.ScValTypeScvTimepoint:
		return fmt.Sprint(uint64(*value.Timepoint))
	case xdr.ScValTypeScvVoid, xdr.ScValTypeScvVec, xdr.ScValTypeScvMap:
		return nil
	case xdr.ScValTypeScvError, xdr.ScValTypeScvContractInstance, xdr.ScValTypeScvLedgerKeyContractInstance, xdr.ScValTypeScvLedgerKeyNonce, xdr.ScValTypeScvExecutableTag:
		return formatName(value.Type.String(), "ScValTypeScv")
	default:
		return value.String()
	}
}

func describeBalanceChange(change *movement.Movement) Fields {
	f := Fields{"type": strings.TrimPrefix(string(change.Type), "contract_"), "amount": movement.FormatAmount(change.Amount)}
	if change.LargeAmount != nil {
		f["amount"] = amount.String128(*change.LargeAmount)
	}
	if change.Type != movement.TypeContractMint {
		f["from"] = change.From.String()
	}
	if change.Type == movement.TypeContractMint || change.Type == movement.TypeContractTransfer {
		f["to"] = change.To.Unmux().String()
		if change.To.IsMuxed {
			f["destination_muxed_id"] = fmt.Sprint(change.To.MuxedID)
		}
	}
	return f.setAsset("", change.Asset)
}
