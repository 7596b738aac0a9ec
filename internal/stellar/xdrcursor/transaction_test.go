package xdrcursor

import (
	"encoding/binary"
	"math/rand"
	"reflect"
	"slices"
	"testing"

	"github.com/stellar/go-stellar-sdk/gxdr"
	"github.com/stellar/go-stellar-sdk/randxdr"
	"github.com/stellar/go-stellar-sdk/xdr"
	goxdr "github.com/xdrpp/goxdr/xdr"
)

func decodeValue[Value any, Pointer interface {
	*Value
	xdr.DecoderFrom
}](data []byte) (sizeBytes int, _ error) {
	return xdr.NewBytesDecoder().DecodeBytes(Pointer(new(Value)), data)
}

// Each random value that is measured without the SDK is also truncated at every word, and has every word replaced.
func TestMeasuredTransactionsAgreeWithTheSDK(t *testing.T) {
	for name, test := range map[string]struct {
		shape       goxdr.XdrType
		skip        func(words, int) int
		readWithSDK func([]byte) (sizeBytes int, _ error)
	}{
		"envelope":         {new(gxdr.TransactionEnvelope), words.skipEnvelope, decodeValue[xdr.TransactionEnvelope]},
		"operation":        {new(gxdr.Operation), words.skipOperation, decodeValue[xdr.Operation]},
		"result":           {new(gxdr.TransactionResult), words.skipResult, decodeValue[xdr.TransactionResult]},
		"operation result": {new(gxdr.OperationResult), words.skipOperationResult, decodeValue[xdr.OperationResult]},
		"key":              {new(gxdr.LedgerKey), words.skipKey, decodeValue[xdr.LedgerKey]},
		"resources":        {new(gxdr.SorobanTransactionData), words.skipResources, decodeValue[xdr.SorobanTransactionData]},
		"authorization":    {new(gxdr.SorobanAuthorizationEntry), words.skipAuthorization, decodeValue[xdr.SorobanAuthorizationEntry]},
	} {
		compareSizes := func(data []byte) (isMeasured bool) {
			actual := test.skip(data, 0)
			if actual > len(data) {
				return false
			}
			if expected, err := test.readWithSDK(data); err != nil || expected != actual {
				t.Fatalf("%s %x: expected %d bytes and error %v, actual %d", name, data, expected, err, actual)
			}
			return true
		}
		generator := randxdr.Generator{MaxBytesSize: 32, MaxVecLen: 2, Source: rand.NewSource(1)}
		for measuredCount, attemptCount := 0, 0; measuredCount < 400; attemptCount++ {
			if attemptCount > 100_000 {
				t.Fatalf("%s: only %d values are measured without the SDK", name, measuredCount)
			}
			value := reflect.New(reflect.TypeOf(test.shape).Elem()).Interface().(goxdr.XdrType)
			generator.Next(value, randxdr.LedgerCloseMetaPresets)
			data := gxdr.Dump(value)
			if !compareSizes(data) {
				continue
			}
			measuredCount++
			for offset := 0; offset < len(data); offset += 4 {
				compareSizes(data[:offset])
				for _, word := range []int32{-13, -10, -9, -6, -4, -2, -1, 0, 1, 2, 3, 5, 6, 12, 13, 21, 29, 65, 101, 256} {
					compareSizes(slices.Concat(data[:offset], binary.BigEndian.AppendUint32(nil, uint32(word)), data[offset+4:], make([]byte, 128)))
				}
			}
		}
	}
}
