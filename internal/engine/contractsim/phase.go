package contractsim

import (
	"encoding/binary"
	"fmt"

	"github.com/stellar/go-stellar-sdk/xdr"
)

// maxCallResultBytes is the size of the TransactionResultPair of a successful invocation in a fee bump.
const maxCallResultBytes = 144

// callOutcome is the result and the meta of a Call. Each list of changes is an xdr(LedgerEntryChanges).
type callOutcome struct {
	call *Call
	// code is the result code of the operation, which is 0 for a success.
	code                           xdr.InvokeHostFunctionResultCode
	result                         []byte // xdr(TransactionResultPair)
	fee, before, operation, refund []byte
}

// sorobanPhase applies the calls of one ledger.
type sorobanPhase struct {
	*Closer
	outcomes []callOutcome
	// buffer holds the encoded parts of outcomes.
	buffer []byte
}

// startList starts a list of changes and returns its offset in p.buffer.
func (p *sorobanPhase) startList() int {
	p.buffer = appendWords(p.buffer, emptyList)
	return len(p.buffer) - 4
}

// extendList counts changeCount more changes in the list at listOffset, and returns that list, which ends p.buffer.
func (p *sorobanPhase) extendList(listOffset int, changeCount uint32) []byte {
	list := p.buffer[listOffset:]
	binary.BigEndian.PutUint32(list, binary.BigEndian.Uint32(list)+changeCount)
	return list
}

// endStep adds the changes of the open step to the list at listOffset, and returns that list.
func (p *sorobanPhase) endStep(listOffset int) []byte {
	var changeCount uint32
	p.buffer, changeCount = p.state.EndStep(p.getSequence(), p.buffer)
	return p.extendList(listOffset, changeCount)
}

// computeFee returns the fee before the refund of a transaction that pays for operationCount operations.
func (c *Closer) computeFee(call *Call, operationCount int64) int64 {
	return call.ResourceFee + operationCount*int64(c.header.BaseFee)
}

func (c *Closer) computeOuterFee(call *Call) int64 {
	if call.isFeeBump() {
		return c.computeFee(call, 2)
	}
	return c.computeFee(call, 1)
}

// chargeCalls charges the fees of calls, which are in apply order.
func (c *Closer) chargeCalls(calls []*Call) (*sorobanPhase, error) {
	p := &sorobanPhase{Closer: c, outcomes: make([]callOutcome, len(calls)), buffer: make([]byte, 0, c.callBytes+c.callBytes/2)}
	for index, call := range calls {
		payer, fee := c.state.LoadAccount(&call.FeeSource), c.computeOuterFee(call)
		if !payer.Exists() || payer.Balance() < fee {
			return nil, fmt.Errorf("the fee source of transaction %s cannot pay %d stroops", call.Hash, fee)
		}
		p.outcomes[index] = callOutcome{call: call, fee: p.moveToFeePool(call, fee)}
	}
	return p, nil
}

// moveToFeePool takes amount, which is negative for a refund, from the fee source of call. It returns the list of changes.
func (p *sorobanPhase) moveToFeePool(call *Call, amount int64) []byte {
	listOffset, payer := p.startList(), p.state.LoadAccount(&call.FeeSource)
	payer.SetBalance(payer.Balance() - amount)
	p.state.FeePool += amount
	defer p.state.Commit()
	return p.endStep(listOffset)
}

// applyCalls follows the classic phase. From ProtocolHotArchive, each step runs for all calls before the next step.
func (p *sorobanPhase) applyCalls() error {
	steps := []func(*callOutcome) error{p.consumeSequence, p.applyOperation, p.refundFee}
	groupSize := 1
	if p.getVersion() >= ProtocolHotArchive {
		groupSize = len(p.outcomes)
	}
	for first := 0; first < len(p.outcomes); first += groupSize {
		for _, step := range steps {
			for index := first; index < first+groupSize; index++ {
				if err := step(&p.outcomes[index]); err != nil {
					return fmt.Errorf("apply transaction %s: %w", p.outcomes[index].call.Hash, err)
				}
			}
		}
	}
	p.callBytes = len(p.buffer)
	return nil
}

func (p *sorobanPhase) consumeSequence(outcome *callOutcome) error {
	call, listOffset := outcome.call, p.startList()
	if call.isFeeBump() {
		p.state.LoadAccount(&call.FeeSource).Touch()
		p.endStep(listOffset)
	}
	source := p.state.LoadAccount(&call.Source)
	if !source.Exists() || source.Sequence()+1 != call.Sequence {
		return fmt.Errorf("its sequence number %d does not follow that of its source", call.Sequence)
	}
	source.SetSequence(call.Sequence)
	source.SetSequenceStamp(p.getSequence(), uint64(p.header.ScpValue.CloseTime))
	outcome.before = p.endStep(listOffset)
	p.state.Commit()
	return nil
}

// refundFee returns the unused resource fee, which completes the result.
func (p *sorobanPhase) refundFee(outcome *callOutcome) error {
	outcome.refund = p.moveToFeePool(outcome.call, -outcome.call.Refund)
	start := len(p.buffer)
	p.buffer = p.appendResultPair(p.buffer, outcome)
	outcome.result = p.buffer[start:]
	return nil
}

func (p *sorobanPhase) appendResultPair(buffer []byte, outcome *callOutcome) []byte {
	call := outcome.call
	code, outerCode := xdr.TransactionResultCodeTxSuccess, xdr.TransactionResultCodeTxFeeBumpInnerSuccess
	if outcome.code != xdr.InvokeHostFunctionResultCodeInvokeHostFunctionSuccess {
		code, outerCode = xdr.TransactionResultCodeTxFailed, xdr.TransactionResultCodeTxFeeBumpInnerFailed
	}
	refund := call.Refund
	if call.isFeeBump() && p.getVersion() < protocolNetFeeBumps {
		refund = 0
	}
	buffer = appendInt64(append(buffer, call.Hash[:]...), p.computeOuterFee(call)-refund)
	if call.isFeeBump() {
		innerFee := p.computeFee(call, 1) - refund
		if p.getVersion() >= protocolWithoutInnerFee {
			innerFee = 0
		}
		buffer = appendInt64(append(appendWords(buffer, uint32(outerCode)), call.InnerHash[:]...), innerFee)
	}
	buffer = appendWords(buffer, uint32(code), 1, uint32(xdr.OperationResultCodeOpInner), uint32(call.Operation), uint32(outcome.code))
	if outcome.hasInvocation() {
		buffer = append(buffer, call.InvocationHash[:]...)
	}
	if call.isFeeBump() {
		buffer = appendWords(buffer, emptyExtension)
	}
	return appendWords(buffer, emptyExtension)
}

func (o *callOutcome) isSuccess() bool {
	return o.code == xdr.InvokeHostFunctionResultCodeInvokeHostFunctionSuccess
}

// hasInvocation reports whether the call has a return value and events.
func (o *callOutcome) hasInvocation() bool {
	return o.isSuccess() && o.call.Operation == xdr.OperationTypeInvokeHostFunction
}
