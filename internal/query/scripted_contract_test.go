package query_test

import (
	"crypto/sha256"

	"github.com/stellar/go-stellar-sdk/amount"
	"github.com/stellar/go-stellar-sdk/network"
	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/storage/segment/segmenttest"
)

// newTransferEvent returns the event with which the contract of asset transfers 500 units.
func (c *scriptedChain) newTransferEvent(asset xdr.Asset, from, to xdr.ScAddress) xdr.ContractEvent {
	contractID, err := asset.ContractID(c.passphrase)
	require.NoError(c.t, err)
	return xdr.ContractEvent{ContractId: new(xdr.ContractId(contractID)), Type: xdr.ContractEventTypeContract, Body: xdr.ContractEventBody{V0: &xdr.ContractEventV0{
		Topics: []xdr.ScVal{
			{Type: xdr.ScValTypeScvSymbol, Sym: new(xdr.ScSymbol("transfer"))}, {Type: xdr.ScValTypeScvAddress, Address: &from},
			{Type: xdr.ScValTypeScvAddress, Address: &to}, {Type: xdr.ScValTypeScvString, Str: new(xdr.ScString(asset.StringCanonical()))},
		},
		Data: xdr.ScVal{Type: xdr.ScValTypeScvI128, I128: &xdr.Int128Parts{Lo: 500 * amount.One}},
	}}}
}

// finishWithContractCall appends a ledger whose only transaction, without a fee, calls contract and emits
// events, and then completes the segment. The producer does not see these ledgers, so no other may follow.
func (c *scriptedChain) finishWithContractCall(contract xdr.ScAddress, events []xdr.ContractEvent) {
	c.finishWithInvocation(&xdr.InvokeContractArgs{ContractAddress: contract, FunctionName: "settle"}, events, true)
}

// finishWithInvocation is finishWithContractCall for any call, which may fail.
func (c *scriptedChain) finishWithInvocation(call *xdr.InvokeContractArgs, events []xdr.ContractEvent, isSuccessful bool) {
	c.appendEmptyLedgers(c.t, c.appendInvocation(call, events, isSuccessful))
}

// appendInvocation appends the ledger of finishWithInvocation, with c.memo, and returns its meta. Only other calls may follow.
func (c *scriptedChain) appendInvocation(call *xdr.InvokeContractArgs, events []xdr.ContractEvent,
	isSuccessful bool) *xdr.LedgerCloseMetaV2 {
	envelope := xdr.TransactionEnvelope{Type: xdr.EnvelopeTypeEnvelopeTypeTx, V1: &xdr.TransactionV1Envelope{Tx: xdr.Transaction{
		SourceAccount: xdr.MustMuxedAddress(c.getRootAddress()),
		Operations: []xdr.Operation{{Body: xdr.OperationBody{Type: xdr.OperationTypeInvokeHostFunction, InvokeHostFunctionOp: &xdr.InvokeHostFunctionOp{
			HostFunction: xdr.HostFunction{InvokeContract: call},
		}}}},
	}}}
	if c.memo != nil {
		var err error
		envelope.V1.Tx.Memo, err = c.memo.ToXDR()
		require.NoError(c.t, err)
	}
	hash, err := network.HashTransactionInEnvelope(envelope, c.passphrase)
	require.NoError(c.t, err)
	preimage := xdr.InvokeHostFunctionSuccessPreImage{ReturnValue: xdr.ScVal{Type: xdr.ScValTypeScvVoid}, Events: events}
	successHash := xdr.Hash(sha256.Sum256(segmenttest.Encode(c.t, preimage)))
	result := xdr.TransactionResultPair{TransactionHash: hash, Result: xdr.TransactionResult{Result: xdr.TransactionResultResult{Results: &[]xdr.OperationResult{
		{Tr: &xdr.OperationResultTr{Type: xdr.OperationTypeInvokeHostFunction, InvokeHostFunctionResult: &xdr.InvokeHostFunctionResult{Success: &successHash}}},
	}}}}
	if !isSuccessful {
		result.Result.Result.Code = xdr.TransactionResultCodeTxFailed
		(*result.Result.Result.Results)[0].Tr.InvokeHostFunctionResult.Code = xdr.InvokeHostFunctionResultCodeInvokeHostFunctionTrapped
	}
	header := c.decodeMeta(c.t, c.GetRange().Last).LedgerHeaderHistoryEntry()
	header.Header.LedgerVersion, header.Header.ScpValue.CloseTime = 23, header.Header.ScpValue.CloseTime+5
	header.Header.TxSetResultHash = sha256.Sum256(segmenttest.Encode(c.t, xdr.TransactionResultSet{Results: []xdr.TransactionResultPair{result}}))
	classicPhase := xdr.TransactionPhase{V0Components: &[]xdr.TxSetComponent{}}
	meta := &xdr.LedgerCloseMetaV2{
		LedgerHeader: header,
		TxSet: xdr.GeneralizedTransactionSet{V: 1, V1TxSet: &xdr.TransactionSetV1{Phases: []xdr.TransactionPhase{classicPhase,
			{V0Components: &[]xdr.TxSetComponent{
				{TxsMaybeDiscountedFee: &xdr.TxSetComponentTxsMaybeDiscountedFee{Txs: []xdr.TransactionEnvelope{envelope}}},
			}}}}},
		TxProcessing: []xdr.TransactionResultMetaV1{
			{Result: result, TxApplyProcessing: xdr.TransactionMeta{V: 4, V4: &xdr.TransactionMetaV4{
				Operations:  []xdr.OperationMetaV2{{Events: events, Changes: c.callChanges}},
				SorobanMeta: &xdr.SorobanTransactionMetaV2{ReturnValue: &preimage.ReturnValue},
			}}},
		},
	}
	if !isSuccessful {
		meta.TxProcessing[0].TxApplyProcessing.V4 = new(xdr.TransactionMetaV4)
	}
	c.appendLinkedLedger(c.t, meta)
	return meta
}
