package stitcher

import (
	"bytes"
	"slices"
	"testing"

	"ledgersync/internal/stellar/chain"
)

func TestLeaseGetsTheFingerprintsOfStitchedLedgers(t *testing.T) {
	withFingerprints := func(first, last chain.Sequence, value byte) *chain.Receipt {
		receipt := newReceipt(first, last)
		receipt.Fingerprints = bytes.Repeat([]byte{value}, receipt.Range.Count())
		return receipt
	}
	s, restored := New(64, acceptAnchor), New(64, acceptAnchor)
	for _, path := range [][]*chain.Receipt{{newReceipt(1, 63)}, {newReceipt(64, 65), withFingerprints(66, 67, 1), newReceipt(68, 127)}, {withFingerprints(128, 130, 2)}} {
		if err := s.Extend(path...); err != nil {
			t.Fatal(err)
		}
	}
	for _, receipt := range s.GetReceipts() {
		if err := restored.Extend(receipt); err != nil {
			t.Fatal(err)
		}
	}
	restored.SetFloor(s.GetWatermark())
	restored.SetTailFingerprints(s.GetTailFingerprints())
	for ledgers, expected := range map[chain.Range][]byte{
		{First: 1, Last: 63}:   nil,
		{First: 64, Last: 127}: {0, 0, 1, 1},
		{First: 1}:             slices.Concat(make([]byte, 65), []byte{1, 1}, make([]byte, 60), []byte{2, 2, 2}),
		{First: 128}:           {2, 2, 2},
		{First: 192}:           nil,
	} {
		for _, current := range []*Stitcher{s, restored} {
			if actual := current.SelectFingerprints(ledgers); !bytes.Equal(expected, actual) {
				t.Errorf("ledgers %s: expected %v, actual %v", ledgers, expected, actual)
			}
		}
	}
}
