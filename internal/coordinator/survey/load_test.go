package survey

import (
	"slices"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/coordinator/scheduler"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// Every ledger has 3 operations, and inflation in ledger 1000 leaves 19M lumens in the fee pool.
func TestInflationIsNotCountedAsLoad(t *testing.T) {
	var samples []*headerSample
	var expected []scheduler.LoadSample
	for _, checkpoint := range []chain.Sequence{511, 1023, 2047} {
		var ledgers []chain.Ledger
		for sequence := checkpoint.CheckpointRange().First; sequence <= checkpoint; sequence++ {
			header := xdr.LedgerHeader{LedgerSeq: xdr.Uint32(sequence), BaseFee: 100, FeePool: 300 * xdr.Int64(sequence)}
			if sequence >= 1000 {
				header.InflationSeq, header.FeePool = 1, header.FeePool+190_000_000_000_000
			}
			encoded, err := header.MarshalBinary()
			if err != nil {
				t.Fatal(err)
			}
			ledgers = append(ledgers, chain.Ledger{Header: archive.EncodeHeaderRecord(encoded)})
		}
		samples = append(samples, newHeaderSample(ledgers))
		expected = append(expected, scheduler.LoadSample{Ledger: checkpoint, Operations: 3 * float64(checkpoint)})
	}
	if actual := listLoadSamples(samples); !slices.Equal(expected, actual) {
		t.Errorf("load: expected %v, actual %v", expected, actual)
	}
}

func TestContractFeesAreNotCountedAsLoad(t *testing.T) {
	newSample := func(sequence chain.Sequence, version uint32, feePool int64, density, inputBytes float64) *headerSample {
		header := archive.Header{Sequence: sequence, Version: version, BaseFee: 100, FeePool: feePool}
		return &headerSample{Header: header, density: density, inputBytes: inputBytes}
	}
	// The file of 10 operations a ledger has 81,920 bytes. Those with contracts are twice as large, and the last size is unknown.
	samples := []*headerSample{
		newSample(1000, 19, 1e6, 10, 81_920),
		newSample(2000, 20, 51e6, 1000, 163_840),
		newSample(3000, 23, 151e6, 1000, 0),
	}
	expected := []scheduler.LoadSample{{Ledger: 1000, Operations: 10e3}, {Ledger: 2000, Operations: 25e3}, {Ledger: 3000, Operations: 45e3}}
	if actual := listLoadSamples(samples); !slices.Equal(expected, actual) {
		t.Errorf("load: expected %v, actual %v", expected, actual)
	}
}
