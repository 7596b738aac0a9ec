package xdrcursor

import (
	"bytes"
	"math/rand"
	"slices"
	"testing"

	"github.com/stellar/go-stellar-sdk/gxdr"
	"github.com/stellar/go-stellar-sdk/randxdr"
	"github.com/stellar/go-stellar-sdk/xdr"
)

// Each random entry is also truncated at every word, and has every word replaced by small and large values.
func TestReadEntryAgreesWithTheSDK(t *testing.T) {
	compareSizes := func(data []byte) {
		expected, expectedErr := xdr.LedgerEntryView(data).Raw()
		var actual []byte
		cursor := Cursor(data)
		if err := Try(func() { actual = cursor.ReadEntry() }); (err == nil) != (expectedErr == nil) || err == nil && !bytes.Equal(expected, actual) {
			t.Fatalf("entry %x: expected %d bytes and error %v, actual %d and %v", data, len(expected), expectedErr, len(actual), err)
		}
		body := data[min(len(data), 4+4+accountIDBytes):]
		expected, expectedErr = xdr.TrustLineAssetView(body).Raw()
		if sizeBytes, err := MeasureTrustLineAsset(body); (err == nil) != (expectedErr == nil) || err == nil && sizeBytes != len(expected) {
			t.Fatalf("asset %x: expected %d bytes and error %v, actual %d and %v", body, len(expected), expectedErr, sizeBytes, err)
		}
		body = data[min(len(data), 4+4+4):]
		expected, expectedErr = xdr.LedgerKeyContractDataView(body).Raw()
		if sizeBytes, err := MeasureContractDataKey(body); (err == nil) != (expectedErr == nil) || err == nil && sizeBytes != len(expected) {
			t.Fatalf("key %x: expected %d bytes and error %v, actual %d and %v", body, len(expected), expectedErr, sizeBytes, err)
		}
	}
	generator := randxdr.Generator{MaxBytesSize: 32, MaxVecLen: 3, Source: rand.NewSource(1)}
	measuredCounts := map[uint32]int{}
	for range 1500 {
		value := &gxdr.LedgerEntry{}
		generator.Next(value, randxdr.LedgerCloseMetaPresets)
		entry := gxdr.Dump(value)
		compareSizes(entry)
		if words(entry).measureEntry() != len(entry) {
			continue
		}
		measuredCounts[words(entry).getWord(4)]++
		for offset := 0; offset < len(entry); offset += 4 {
			compareSizes(entry[:offset])
			for _, word := range []string{"\x00\x00\x00\x00", "\x00\x00\x00\x01", "\x00\x00\x00\x02", "\x00\x00\x00\x03", "\x00\x00\x00\x21", "\xff\xff\xff\xff"} {
				compareSizes(slices.Concat(entry[:offset], []byte(word), entry[offset+4:], make([]byte, 64)))
			}
		}
	}
	for _, entryType := range []xdr.LedgerEntryType{xdr.LedgerEntryTypeAccount, xdr.LedgerEntryTypeTrustline, xdr.LedgerEntryTypeOffer,
		xdr.LedgerEntryTypeContractData, xdr.LedgerEntryTypeTtl} {
		if actual := measuredCounts[uint32(entryType)]; actual < 20 {
			t.Errorf("%s: expected at least 20 entries that are measured without the SDK, actual %d", entryType, actual)
		}
	}
}

func TestSkipValueAgreesWithTheSDK(t *testing.T) {
	generator := randxdr.Generator{MaxBytesSize: 32, MaxVecLen: 2, Source: rand.NewSource(1)}
	measuredTypes := map[uint32]bool{}
	compareSizes := func(data []byte) {
		if actual := words(data).skipValue(0, 0); actual <= len(data) {
			measuredTypes[words(data).getWord(0)] = true
			if expected, err := xdr.ScValView(data).Raw(); err != nil || actual != len(expected) {
				t.Fatalf("value %x: expected %d bytes and error %v, actual %d", data, len(expected), err, actual)
			}
		}
	}
	for range 2000 {
		value := &gxdr.SCVal{}
		generator.Next(value, nil)
		encoded := gxdr.Dump(value)
		compareSizes(encoded)
		for offset := 0; offset < min(len(encoded), 256); offset += 4 {
			compareSizes(encoded[:offset])
			for _, word := range []string{"\x00\x00\x00\x00", "\x00\x00\x00\x01", "\x00\x00\x00\x02", "\x00\x00\x00\x21", "\xff\xff\xff\xff"} {
				compareSizes(slices.Concat(encoded[:offset], []byte(word), encoded[offset+4:], make([]byte, 64)))
			}
		}
	}
	if expected := 19; len(measuredTypes) != expected {
		t.Errorf("expected %d types that are measured without the SDK, actual %v", expected, measuredTypes)
	}
}
