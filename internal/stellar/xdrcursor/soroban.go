package xdrcursor

import "github.com/stellar/go-stellar-sdk/xdr"

// ReadKey is ReadValue for a LedgerKey. Like ReadEntry, it measures the frequent forms itself.
func (c *Cursor) ReadKey() []byte { return readMeasured[xdr.LedgerKeyView](c, words(*c).skipKey(0)) }

func (w words) skipKey(offset int) int {
	keyType := xdr.LedgerEntryType(w.getWord(offset))
	switch offset += 4; keyType {
	case xdr.LedgerEntryTypeAccount:
		return w.skipZero(offset, accountIDBytes)
	case xdr.LedgerEntryTypeTrustline:
		return w.skipAsset(w.skipZero(offset, accountIDBytes))
	case xdr.LedgerEntryTypeOffer:
		return w.skipZero(offset, accountIDBytes+8)
	case xdr.LedgerEntryTypeContractData:
		return w.skipContractDataKey(offset)
	case xdr.LedgerEntryTypeContractCode, xdr.LedgerEntryTypeTtl:
		return offset + hashBytes
	default:
		return unmeasured
	}
}

func (w words) skipKeys(offset int) int {
	count := w.getWord(offset)
	for offset += 4; count > 0 && offset < unmeasured; count-- {
		offset = w.skipKey(offset)
	}
	return offset
}

// skipResources skips a SorobanTransactionData, which ends with its resource fee.
func (w words) skipResources(offset int) int {
	if w.getWord(offset) == 1 {
		offset += 4 + 4 + 4*int(min(w.getWord(offset+4), unmeasured/4)) // archivedSorobanEntries
	} else {
		offset = w.skipZero(offset, 4)
	}
	return w.skipKeys(w.skipKeys(offset)) + 3*4 + 8
}

// skipHostFunctionOp skips an InvokeHostFunctionOp that invokes a contract.
func (w words) skipHostFunctionOp(offset int) int {
	offset = w.skipContractCall(w.skipZero(offset, 4), 0)
	count := w.getWord(offset)
	for offset += 4; count > 0 && offset < unmeasured; count-- {
		offset = w.skipAuthorization(offset)
	}
	return offset
}

// skipContractCall skips an InvokeContractArgs.
func (w words) skipContractCall(offset, depth int) int {
	offset = w.skipOpaque(w.skipAddress(offset), maxSymbolBytes)
	count := w.getWord(offset)
	for offset += 4; count > 0 && offset < unmeasured; count-- {
		offset = w.skipValue(offset, depth)
	}
	return offset
}

// skipAuthorization skips a SorobanAuthorizationEntry.
func (w words) skipAuthorization(offset int) int {
	switch xdr.SorobanCredentialsType(w.getWord(offset)) {
	case xdr.SorobanCredentialsTypeSorobanCredentialsAddress, xdr.SorobanCredentialsTypeSorobanCredentialsAddressV2:
		offset = w.skipValue(w.skipAddress(offset+4)+8+4, 0) // the nonce and the expiration precede the signature
	default:
		offset = w.skipZero(offset, 4)
	}
	return w.skipInvocation(offset, 0)
}

// skipInvocation skips a SorobanAuthorizedInvocation.
func (w words) skipInvocation(offset, depth int) int {
	if depth > maxMeasuredDepth {
		return unmeasured
	}
	offset = w.skipContractCall(w.skipZero(offset, 4), depth)
	count := w.getWord(offset)
	for offset += 4; count > 0 && offset < unmeasured; count-- {
		offset = w.skipInvocation(offset, depth+1)
	}
	return offset
}
