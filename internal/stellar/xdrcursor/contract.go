package xdrcursor

import "github.com/stellar/go-stellar-sdk/xdr"

const (
	hashBytes      = 32
	maxSymbolBytes = 32
	// maxMeasuredDepth leaves deeper values to the SDK, which has its own limit.
	maxMeasuredDepth = 16
)

// MeasureContractDataKey returns the size of the LedgerKeyContractData at the start of data.
func MeasureContractDataKey(data []byte) (int, error) {
	if sizeBytes := words(data).skipContractDataKey(0); sizeBytes <= min(len(data), unmeasured-1) {
		return sizeBytes, nil
	}
	key, err := xdr.LedgerKeyContractDataView(data).Raw()
	return len(key), err
}

func (w words) skipContractDataKey(offset int) int {
	offset = w.skipValue(w.skipAddress(offset), 0)
	if w.getWord(offset) > uint32(xdr.ContractDataDurabilityPersistent) {
		return unmeasured
	}
	return offset + 4
}

func (w words) skipAddress(offset int) int {
	if xdr.ScAddressType(w.getWord(offset)) == xdr.ScAddressTypeScAddressTypeContract {
		return offset + 4 + hashBytes
	}
	return w.skipZero(w.skipZero(offset, 4), accountIDBytes)
}

func (w words) skipOpaque(offset int, maxBytes uint32) int {
	sizeBytes := w.getWord(offset)
	if sizeBytes > maxBytes {
		return unmeasured
	}
	offset += 4 + PadLength(int(sizeBytes))
	if paddingMask := uint32(1)<<(8*(-sizeBytes%4)) - 1; w.getWord(offset-4)&paddingMask != 0 {
		return unmeasured
	}
	return offset
}

// skipValue skips an SCVal.
func (w words) skipValue(offset, depth int) int {
	valueType := xdr.ScValType(w.getWord(offset))
	switch offset += 4; valueType {
	case xdr.ScValTypeScvVoid, xdr.ScValTypeScvLedgerKeyContractInstance:
		return offset
	case xdr.ScValTypeScvBool:
		if w.getWord(offset) > 1 {
			return unmeasured
		}
		return offset + 4
	case xdr.ScValTypeScvU32, xdr.ScValTypeScvI32:
		return offset + 4
	case xdr.ScValTypeScvU64, xdr.ScValTypeScvI64, xdr.ScValTypeScvTimepoint, xdr.ScValTypeScvDuration, xdr.ScValTypeScvLedgerKeyNonce:
		return offset + 8
	case xdr.ScValTypeScvU128, xdr.ScValTypeScvI128:
		return offset + 16
	case xdr.ScValTypeScvBytes, xdr.ScValTypeScvString:
		return w.skipOpaque(offset, unmeasured/2)
	case xdr.ScValTypeScvSymbol:
		return w.skipOpaque(offset, maxSymbolBytes)
	case xdr.ScValTypeScvAddress:
		return w.skipAddress(offset)
	case xdr.ScValTypeScvVec:
		return w.skipOptionalList(offset, 1, depth+1)
	case xdr.ScValTypeScvMap:
		return w.skipOptionalList(offset, 2, depth+1)
	case xdr.ScValTypeScvContractInstance:
		return w.skipOptionalList(w.skipExecutable(offset), 2, depth+1)
	default:
		return unmeasured
	}
}

func (w words) skipExecutable(offset int) int {
	if xdr.ContractExecutableType(w.getWord(offset)) == xdr.ContractExecutableTypeContractExecutableStellarAsset {
		return offset + 4
	}
	return w.skipZero(offset, 4+hashBytes)
}

// skipOptionalList skips an SCVec or an SCMap, whose elements are valueCount values.
func (w words) skipOptionalList(offset, valueCount, depth int) int {
	if w.getWord(offset) != 1 || depth > maxMeasuredDepth {
		return w.skipZero(offset, 4)
	}
	remainingCount := int64(w.getWord(offset+4)) * int64(valueCount)
	for offset += 4 + 4; remainingCount > 0 && offset < unmeasured; remainingCount-- {
		offset = w.skipValue(offset, depth)
	}
	return min(offset, unmeasured)
}
