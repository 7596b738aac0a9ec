package apply

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/stellar/go-stellar-sdk/strkey"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
)

const (
	inflationStartTime       = 1_404_172_800 // Unix seconds
	inflationIntervalSeconds = 7 * 24 * 60 * 60
	maxInflationWinners      = 2000

	// The weekly rate and the least share of the votes that wins, as fractions of totalCoins.
	trillion                 = int64(1_000_000_000_000)
	inflationRateTrillionths = int64(190_721_000)
	minVotesTrillionths      = int64(500_000_000)
)

func (a *Applier) applyInflation(*envelope.Operation, state.Account) operationResult {
	counters := &a.state.Counters
	if int64(a.ledger.CloseTime) < inflationStartTime+int64(counters.InflationSequence)*inflationIntervalSeconds {
		return newResult(xdr.InflationResultCodeInflationNotTime)
	}
	totalCoins := counters.TotalCoins
	budget, paid, payoutCount := computeMinted(totalCoins)+counters.FeePool, int64(0), 0
	a.payload = appendInt32(a.payload, 0)
	for _, winner := range a.listInflationWinners() {
		payout := mustDivide(multiply(budget, winner.Votes), totalCoins, roundDown)
		if payout == 0 {
			continue
		}
		account := newNativeHolding(a.state.LoadAccount(&winner.ID))
		if !account.exists() {
			continue
		}
		if payout = min(payout, a.getReceivable(account)); payout != 0 {
			a.mustAddBalance(account, payout)
			a.payload = appendInt64(appendAccountID(a.payload, &winner.ID), payout)
			paid, payoutCount = paid+payout, payoutCount+1
		}
	}
	binary.BigEndian.PutUint32(a.payload, uint32(payoutCount))
	a.SettleInflation(counters, paid)
	return operationResult{}
}

func computeMinted(totalCoins int64) int64 {
	return mustDivide(multiply(totalCoins, inflationRateTrillionths), trillion, roundDown)
}

// SettleInflation advances counters past an inflation of the current ledger whose payouts add up to paid.
func (a *Applier) SettleInflation(counters *state.Counters, paid int64) {
	minted := computeMinted(counters.TotalCoins)
	counters.FeePool += minted - paid
	counters.TotalCoins += choose(a.rules.inflationMintsPayouts, paid, minted)
	counters.InflationSequence++
}

// listInflationWinners orders the winners by descending votes, then by descending
// address. The order of addresses is not that of the keys, because base 32 puts its digits last.
func (a *Applier) listInflationWinners() []state.Candidate {
	winners := a.state.ListCandidates(mustDivide(multiply(a.state.TotalCoins, minVotesTrillionths), trillion, roundDown))
	slices.SortFunc(winners, func(first, second state.Candidate) int {
		if first.Votes != second.Votes {
			return cmp.Compare(second.Votes, first.Votes)
		}
		return strings.Compare(strkey.MustEncode(strkey.VersionByteAccountID, second.ID[:]), strkey.MustEncode(strkey.VersionByteAccountID, first.ID[:]))
	})
	return winners[:min(len(winners), maxInflationWinners)]
}
