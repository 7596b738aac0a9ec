package horizon

import (
	"slices"

	sdk "github.com/stellar/go-stellar-sdk/protocols/horizon"
)

// FeeStatsLedgerCount is the number of the latest ledgers that the statistics cover.
const FeeStatsLedgerCount = 5

// FeeStats collects the fees per operation of ledgers. The zero value has none.
type FeeStats struct {
	resource                 sdk.FeeStats
	chargedFees, maxFees     []int64
	operationCount, capacity int64
}

// AddLedger adds the ledger that follows those added before.
func (s *FeeStats) AddLedger(ledger *Ledger) error {
	entry, err := ledger.decodeHeader()
	if err != nil {
		return err
	}
	s.resource.LastLedger = uint32(ledger.Sequence)
	s.resource.LastLedgerBaseFee = int64(entry.Header.BaseFee)
	s.capacity += int64(entry.Header.MaxTxSetSize)
	for index := range ledger.transactions {
		parsed, err := ledger.transactions[index].parse()
		if err != nil {
			return err
		}
		part, err := parsed.decodeWith()
		if err != nil {
			return err
		}
		chargedCount, maxFee := int64(len(parsed.operations)), int64(part.Envelope.Fee())
		s.operationCount += chargedCount
		if part.Envelope.IsFeeBump() {
			chargedCount++
			maxFee = part.Envelope.FeeBumpFee()
		}
		s.chargedFees = append(s.chargedFees, int64(part.Result.FeeCharged)/max(chargedCount, 1))
		s.maxFees = append(s.maxFees, maxFee/max(chargedCount, 1))
	}
	return nil
}

// Describe returns the resource. Without transactions, each fee is the base fee.
func (s *FeeStats) Describe() *sdk.FeeStats {
	resource := s.resource
	if s.capacity > 0 {
		percent := (200*s.operationCount + s.capacity) / (2 * s.capacity) // rounded half up
		resource.LedgerCapacityUsage = float64(percent) / 100
	}
	resource.FeeCharged = describeFees(s.chargedFees, resource.LastLedgerBaseFee)
	resource.MaxFee = describeFees(s.maxFees, resource.LastLedgerBaseFee)
	return &resource
}

// describeFees gives nearest-rank percentiles, and the lowest of the most frequent fees.
func describeFees(fees []int64, baseFee int64) sdk.FeeDistribution {
	if len(fees) == 0 {
		fees = []int64{baseFee}
	}
	slices.Sort(fees)
	counts, mode := map[int64]int{}, fees[0]
	for _, fee := range fees {
		counts[fee]++
		if counts[fee] > counts[mode] {
			mode = fee
		}
	}
	getPercentile := func(percent int) int64 { return fees[(len(fees)*percent+99)/100-1] }
	return sdk.FeeDistribution{
		Max: fees[len(fees)-1], Min: fees[0], Mode: mode,
		P10: getPercentile(10), P20: getPercentile(20), P30: getPercentile(30), P40: getPercentile(40), P50: getPercentile(50),
		P60: getPercentile(60), P70: getPercentile(70), P80: getPercentile(80), P90: getPercentile(90), P95: getPercentile(95),
		P99: getPercentile(99),
	}
}
