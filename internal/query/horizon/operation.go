package horizon

import (
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"sync"

	sdk "github.com/stellar/go-stellar-sdk/protocols/horizon"
	"github.com/stellar/go-stellar-sdk/protocols/horizon/operations"
	"github.com/stellar/go-stellar-sdk/support/render/hal"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/query/decoded"
	"ledgersync/internal/stellar/movement"
)

// operationTypes has the SDK's response type of each operation type.
var operationTypes = sync.OnceValue(func() map[xdr.OperationType]reflect.Type {
	types := map[xdr.OperationType]reflect.Type{}
	for operationType := range operations.TypeNames {
		if resource, err := operations.UnmarshalOperation(int32(operationType), []byte("{}")); err == nil {
			types[operationType] = reflect.TypeOf(resource)
		}
	}
	return types
})

type operationKey struct {
	index            int
	joinsTransaction bool
}

func (t *parsedTransaction) getOperationRecord(index int, joinsTransaction bool) (*Record, error) {
	key := operationKey{index, joinsTransaction}
	t.mutex.Lock()
	slot := t.operationRecords[key]
	if slot == nil {
		slot = new(lazy[*Record])
		t.operationRecords[key] = slot
	}
	t.mutex.Unlock()
	return slot.get(func() (*Record, error) {
		record, err := t.encodeOperation(index, joinsTransaction)
		if err != nil {
			return nil, fmt.Errorf("encode operation %d of transaction %s: %w", index, t.stored.Hash, err)
		}
		return record, nil
	})
}

func (t *parsedTransaction) encodeOperation(index int, joinsTransaction bool) (*Record, error) {
	part, partIndex, err := t.decodeOperation(index)
	if err != nil {
		return nil, err
	}
	body := &part.Envelope.Operations()[partIndex].Body
	resourceType, isKnown := operationTypes()[body.Type]
	if !isKnown {
		return nil, fmt.Errorf("the SDK has no response type for operation type %d", body.Type)
	}
	fields, err := decoded.DescribeOperation(part, partIndex)
	if err != nil {
		return nil, err
	}
	t.adaptFields(fields, body)
	resource := reflect.New(resourceType)
	if err := assignFields(resource.Elem(), fields); err != nil {
		return nil, err
	}
	id, common := t.id+ID(index+1), resource.Elem().FieldByName("Base").Addr().Interface().(*operations.Base)
	common.ID = strconv.FormatInt(int64(id), 10)
	common.PT = common.ID
	common.Type = operations.TypeNames[body.Type]
	common.TransactionSuccessful = t.isSuccessful
	common.LedgerCloseTime = t.ledger.closeTime
	common.TransactionHash = t.stored.Hash.String()
	if sponsor, isPresent := t.sponsors[index]; isPresent {
		common.Sponsor = movement.NewAccountAddress(sponsor).String()
	}
	common.Links.Self = hal.NewLink("/operations/" + common.ID)
	common.Links.Transaction = hal.NewLink("/transactions/" + common.TransactionHash)
	common.Links.Effects = hal.NewLink("/operations/" + common.ID + "/effects")
	common.Links.Succeeds = hal.NewLink("/effects?order=desc&cursor=" + common.ID)
	common.Links.Precedes = hal.NewLink("/effects?order=asc&cursor=" + common.ID)
	var content *transactionXDR
	if joinsTransaction {
		if common.Transaction, content, err = t.describe(t.stored.Hash); err != nil {
			return nil, err
		}
	}
	return newRecord(id, resource.Interface(), content)
}

// adaptFields applies the rules in which Horizon differs from package decoded.
func (t *parsedTransaction) adaptFields(fields decoded.Fields, body *xdr.OperationBody) {
	zero := movement.FormatAmount(0)
	switch body.Type {
	case xdr.OperationTypeManageSellOffer, xdr.OperationTypeManageBuyOffer, xdr.OperationTypeCreatePassiveSellOffer:
		adaptPrice(fields, "price")
	case xdr.OperationTypeAllowTrust:
		if fields["authorize"] == true {
			fields["authorize_to_maintain_liabilities"] = true
		}
	case xdr.OperationTypeSetOptions, xdr.OperationTypeSetTrustLineFlags:
		adaptFlags(fields, "set_flags")
		adaptFlags(fields, "clear_flags")
	case xdr.OperationTypeCreateClaimableBalance:
		fields["claimants"] = describeClaimants(body.CreateClaimableBalanceOp.Claimants)
	case xdr.OperationTypeLiquidityPoolDeposit, xdr.OperationTypeLiquidityPoolWithdraw:
		adaptPrice(fields, "min_price")
		adaptPrice(fields, "max_price")
		if !t.isSuccessful {
			fields["reserves_deposited"] = []decoded.Fields{{"amount": zero}, {"amount": zero}}
			fields["reserves_received"] = fields["reserves_deposited"]
			fields["shares_received"] = zero
		}
	case xdr.OperationTypeInvokeHostFunction:
		if changes, _ := fields["asset_balance_changes"].([]decoded.Fields); len(changes) == 0 {
			delete(fields, "asset_balance_changes")
		}
	}
}

// adaptPrice gives a fraction that is no valid price the SDK's text for it.
func adaptPrice(fields decoded.Fields, name string) {
	fraction, isPresent := fields[name+"_r"].(decoded.Fields)
	if !isPresent {
		return
	}
	if price := (xdr.Price{N: fraction["n"].(xdr.Int32), D: fraction["d"].(xdr.Int32)}); price.Validate() != nil {
		fields[name] = price.String()
	}
}

// adaptFlags drops the bits that have no name, and keeps Horizon's spelling.
func adaptFlags(fields decoded.Fields, name string) {
	names, isPresent := fields[name+"_s"].([]string)
	if !isPresent {
		return
	}
	fields[name] = fields[name].([]uint32)[:len(names)]
	if index := slices.Index(names, "authorized_to_maintain_liabilities"); index >= 0 {
		names[index] = "authorized_to_maintain_liabilites"
	}
}

// describeClaimants returns nil if a predicate negates nothing, which only a failed transaction can hold and the SDK cannot encode.
func describeClaimants(claimants []xdr.Claimant) (described []sdk.Claimant) {
	for _, claimant := range claimants {
		if isIncomplete(claimant.V0.Predicate) {
			return nil
		}
		described = append(described, sdk.Claimant{Destination: claimant.V0.Destination.Address(), Predicate: claimant.V0.Predicate})
	}
	return described
}

func isIncomplete(predicate xdr.ClaimPredicate) bool {
	if operand, isNegation := predicate.GetNotPredicate(); isNegation {
		return operand == nil || isIncomplete(*operand)
	}
	conjuncts, _ := predicate.GetAndPredicates()
	disjuncts, _ := predicate.GetOrPredicates()
	return slices.ContainsFunc(conjuncts, isIncomplete) || slices.ContainsFunc(disjuncts, isIncomplete)
}
