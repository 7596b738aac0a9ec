package xdrcursor

import "github.com/stellar/go-stellar-sdk/xdr"

// Limits of the XDR definitions.
const (
	maxOperations     = 100
	maxSignatures     = 20
	maxSignatureBytes = 64
	maxPathAssets     = 5
	maxMemoTextBytes  = 28
)

// readMeasured is ReadValue for a value that a skip method has measured as sizeBytes, or has left to the SDK.
func readMeasured[View interface {
	~[]byte
	MustRaw() []byte
}](c *Cursor, sizeBytes int) []byte {
	if sizeBytes <= min(len(*c), unmeasured-1) {
		return c.ReadBytes(sizeBytes)
	}
	return ReadValue[View](c)
}

// ReadEnvelope is ReadValue for a TransactionEnvelope. Like ReadEntry, it measures the frequent forms itself.
func (c *Cursor) ReadEnvelope() []byte {
	return readMeasured[xdr.TransactionEnvelopeView](c, words(*c).skipEnvelope(0))
}

// ReadOperation is the same for an Operation.
func (c *Cursor) ReadOperation() []byte {
	return readMeasured[xdr.OperationView](c, words(*c).skipOperation(0))
}

// ReadResult is the same for a TransactionResult.
func (c *Cursor) ReadResult() []byte {
	return readMeasured[xdr.TransactionResultView](c, words(*c).skipResult(0))
}

// ReadOperationResult is the same for an OperationResult.
func (c *Cursor) ReadOperationResult() []byte {
	return readMeasured[xdr.OperationResultView](c, words(*c).skipOperationResult(0))
}

// ReadAsset is the same for an Asset.
func (c *Cursor) ReadAsset() []byte { return readMeasured[xdr.AssetView](c, words(*c).skipAsset(0)) }

func (w words) skipMuxedAccount(offset int) int {
	if xdr.CryptoKeyType(w.getWord(offset)) == xdr.CryptoKeyTypeKeyTypeMuxedEd25519 {
		return offset + 8 + accountIDBytes
	}
	return w.skipZero(offset, accountIDBytes)
}

func (w words) skipEnvelope(offset int) int {
	switch xdr.EnvelopeType(w.getWord(offset)) {
	case xdr.EnvelopeTypeEnvelopeTypeTxV0:
		return w.skipSignatures(w.skipZero(w.skipOperations(w.skipToOperations(offset+accountIDBytes)), 4))
	case xdr.EnvelopeTypeEnvelopeTypeTx:
		if offset = w.skipOperations(w.skipToOperations(w.skipMuxedAccount(offset + 4))); w.getWord(offset) == 1 {
			return w.skipSignatures(w.skipResources(offset + 4))
		}
		return w.skipSignatures(w.skipZero(offset, 4))
	case xdr.EnvelopeTypeEnvelopeTypeTxFeeBump:
		if offset = w.skipMuxedAccount(offset+4) + 8; xdr.EnvelopeType(w.getWord(offset)) == xdr.EnvelopeTypeEnvelopeTypeTx {
			return w.skipSignatures(w.skipZero(w.skipEnvelope(offset), 4))
		}
	}
	return unmeasured
}

// skipToOperations starts after the source account in an envelope of type 0 or 2, whose time bounds have the same form.
func (w words) skipToOperations(offset int) int {
	if offset += 4 + 8; w.getWord(offset) == 1 { // after the fee and the sequence number
		offset += 4 + 8 + 8
	} else {
		offset = w.skipZero(offset, 4)
	}
	switch xdr.MemoType(w.getWord(offset)) {
	case xdr.MemoTypeMemoText:
		offset = w.skipOpaque(offset+4, maxMemoTextBytes)
	case xdr.MemoTypeMemoId:
		offset += 4 + 8
	case xdr.MemoTypeMemoHash, xdr.MemoTypeMemoReturn:
		offset += 4 + hashBytes
	default:
		offset = w.skipZero(offset, 4)
	}
	return offset
}

func (w words) skipOperations(offset int) int {
	count := w.getWord(offset)
	if count > maxOperations {
		return unmeasured
	}
	for offset += 4; count > 0 && offset < unmeasured; count-- {
		offset = w.skipOperation(offset)
	}
	return offset
}

func (w words) skipSignatures(offset int) int {
	count := w.getWord(offset)
	if count > maxSignatures {
		return unmeasured
	}
	for offset += 4; count > 0; count-- {
		offset = w.skipOpaque(offset+4, maxSignatureBytes)
	}
	return offset
}

func (w words) skipOperation(offset int) int {
	if w.getWord(offset) == 1 {
		offset = w.skipMuxedAccount(offset + 4)
	} else {
		offset = w.skipZero(offset, 4)
	}
	operationType := xdr.OperationType(w.getWord(offset))
	switch offset += 4; operationType {
	case xdr.OperationTypeCreateAccount:
		return w.skipZero(offset, accountIDBytes+8)
	case xdr.OperationTypePayment:
		return w.skipAsset(w.skipMuxedAccount(offset)) + 8
	case xdr.OperationTypePathPaymentStrictReceive, xdr.OperationTypePathPaymentStrictSend:
		return w.skipPath(w.skipAsset(w.skipMuxedAccount(w.skipAsset(offset)+8)) + 8)
	case xdr.OperationTypeManageSellOffer, xdr.OperationTypeManageBuyOffer:
		return w.skipAsset(w.skipAsset(offset)) + 8 + 8 + 8 // the amount, the price and the ID
	case xdr.OperationTypeChangeTrust:
		return w.skipAsset(offset) + 8
	case xdr.OperationTypeClaimClaimableBalance, xdr.OperationTypeBeginSponsoringFutureReserves:
		return w.skipZero(offset, 4+hashBytes)
	case xdr.OperationTypeEndSponsoringFutureReserves:
		return offset
	case xdr.OperationTypeInvokeHostFunction:
		return w.skipHostFunctionOp(offset)
	default:
		return unmeasured
	}
}

func (w words) skipPath(offset int) int {
	count := w.getWord(offset)
	if count > maxPathAssets {
		return unmeasured
	}
	for offset += 4; count > 0; count-- {
		offset = w.skipAsset(offset)
	}
	return offset
}

func isFeeBumpCode(code xdr.TransactionResultCode) bool {
	return code == xdr.TransactionResultCodeTxFeeBumpInnerSuccess || code == xdr.TransactionResultCodeTxFeeBumpInnerFailed
}

func (w words) skipResult(offset int) int {
	if isFeeBumpCode(xdr.TransactionResultCode(w.getWord(offset + 8))) {
		return w.skipZero(w.skipInnerResult(offset+8+4+hashBytes), 4)
	}
	return w.skipInnerResult(offset)
}

// skipInnerResult skips a TransactionResult or an InnerTransactionResult that has the results of operations.
func (w words) skipInnerResult(offset int) int {
	code := xdr.TransactionResultCode(w.getWord(offset + 8))
	if code != xdr.TransactionResultCodeTxSuccess && code != xdr.TransactionResultCodeTxFailed {
		return unmeasured
	}
	count := w.getWord(offset + 8 + 4) // after feeCharged and the code
	if count > maxOperations {
		return unmeasured
	}
	for offset += 8 + 4 + 4; count > 0 && offset < unmeasured; count-- {
		offset = w.skipOperationResult(offset)
	}
	return w.skipZero(offset, 4)
}

// lowestCodes has, for each measured type of operation, the lowest of its result codes, which are consecutive up to 0.
var lowestCodes = [...]int32{
	xdr.OperationTypeCreateAccount:                 int32(xdr.CreateAccountResultCodeCreateAccountAlreadyExist),
	xdr.OperationTypePayment:                       int32(xdr.PaymentResultCodePaymentNoIssuer),
	xdr.OperationTypePathPaymentStrictReceive:      int32(xdr.PathPaymentStrictReceiveResultCodePathPaymentStrictReceiveOverSendmax),
	xdr.OperationTypePathPaymentStrictSend:         int32(xdr.PathPaymentStrictSendResultCodePathPaymentStrictSendUnderDestmin),
	xdr.OperationTypeManageSellOffer:               int32(xdr.ManageSellOfferResultCodeManageSellOfferLowReserve),
	xdr.OperationTypeManageBuyOffer:                int32(xdr.ManageBuyOfferResultCodeManageBuyOfferLowReserve),
	xdr.OperationTypeChangeTrust:                   int32(xdr.ChangeTrustResultCodeChangeTrustSelfNotAllowed),
	xdr.OperationTypeClaimClaimableBalance:         int32(xdr.ClaimClaimableBalanceResultCodeClaimClaimableBalanceNotAuthorized),
	xdr.OperationTypeBeginSponsoringFutureReserves: int32(xdr.BeginSponsoringFutureReservesResultCodeBeginSponsoringFutureReservesRecursive),
	xdr.OperationTypeEndSponsoringFutureReserves:   int32(xdr.EndSponsoringFutureReservesResultCodeEndSponsoringFutureReservesNotSponsored),
	xdr.OperationTypeInvokeHostFunction:            int32(xdr.InvokeHostFunctionResultCodeInvokeHostFunctionInsufficientRefundableFee),
}

func (w words) skipOperationResult(offset int) int {
	operationType, code := w.getWord(w.skipZero(offset, 4)), int32(w.getWord(offset+8))
	if operationType >= uint32(len(lowestCodes)) || lowestCodes[operationType] == 0 || code > 0 || code < lowestCodes[operationType] {
		return unmeasured
	}
	switch offset += 4 + 4 + 4; xdr.OperationType(operationType) {
	case xdr.OperationTypePathPaymentStrictReceive, xdr.OperationTypePathPaymentStrictSend:
		if code == 0 {
			return w.skipAsset(w.skipZero(w.skipClaims(offset), accountIDBytes)) + 8
		} else if code == int32(xdr.PathPaymentStrictSendResultCodePathPaymentStrictSendNoIssuer) {
			return w.skipAsset(offset)
		}
	case xdr.OperationTypeManageSellOffer, xdr.OperationTypeManageBuyOffer:
		if code == 0 {
			return w.skipOfferEffect(w.skipClaims(offset))
		}
	case xdr.OperationTypeInvokeHostFunction:
		if code == 0 {
			return offset + hashBytes
		}
	}
	return offset
}

// skipClaims skips a list of ClaimAtom.
func (w words) skipClaims(offset int) int {
	count := w.getWord(offset)
	for offset += 4; count > 0 && offset < unmeasured; count-- {
		switch xdr.ClaimAtomType(w.getWord(offset)) {
		case xdr.ClaimAtomTypeClaimAtomTypeV0:
			offset += 4 + hashBytes + 8 // the seller and the offer's ID
		case xdr.ClaimAtomTypeClaimAtomTypeOrderBook:
			offset = w.skipZero(offset+4, accountIDBytes+8)
		case xdr.ClaimAtomTypeClaimAtomTypeLiquidityPool:
			offset += 4 + hashBytes
		default:
			return unmeasured
		}
		offset = w.skipAsset(w.skipAsset(offset)+8) + 8
	}
	return offset
}

func (w words) skipOfferEffect(offset int) int {
	switch xdr.ManageOfferEffect(w.getWord(offset)) {
	case xdr.ManageOfferEffectManageOfferCreated, xdr.ManageOfferEffectManageOfferUpdated:
		return w.skipOfferTerms(w.skipZero(offset+4, accountIDBytes))
	case xdr.ManageOfferEffectManageOfferDeleted:
		return offset + 4
	default:
		return unmeasured
	}
}
