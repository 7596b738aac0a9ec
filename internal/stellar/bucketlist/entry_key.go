package bucketlist

import "github.com/stellar/go-stellar-sdk/xdr"

// ExtractKey is AppendKey without a copy. It allocates only for contract data
// and code; the data of every other entry starts with its key, which the result aliases.
func ExtractKey(entry []byte) ([]byte, error) {
	const dataOffset = 4 // after lastModifiedLedgerSeq
	parsed, err := parseEntryKey(entry)
	if err != nil || parsed.entryType == xdr.LedgerEntryTypeContractData || parsed.entryType == xdr.LedgerEntryTypeContractCode {
		return AppendKey(nil, entry)
	}
	end := dataOffset + 4 + len(parsed.fields)
	return entry[dataOffset:end:end], nil
}
