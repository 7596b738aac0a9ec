package main

import (
	"context"
	"crypto/sha256"
	"fmt"
	"runtime"
	"time"

	"github.com/stellar/go-stellar-sdk/xdr"
	"golang.org/x/sys/unix"

	"ledgersync/internal/engine/replay"
	"ledgersync/internal/engine/replay/apply"
	"ledgersync/internal/engine/replay/signature"
	"ledgersync/internal/engine/replay/state"
	"ledgersync/internal/sim/generator"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

const applyCacheBytes = 256 << 20

// measureApply returns the CPU seconds that a transaction of ledgers, which follow start, takes to apply and to encode
// as meta. No library does this, so it times the engine without signatures, hashes and buckets, and with a cache that the
// first half of ledgers has filled. It stops at an upgrade.
func measureApply(ctx context.Context, source generator.DirectorySource, buckets *bucketlist.Directory, passphrase string, start *chain.Ledger, ledgers []chain.Ledger) (float64, error) {
	data, err := source.GetState(ctx, start)
	if err != nil {
		return 0, err
	}
	published, err := archive.ParseState(data)
	if err != nil {
		return 0, err
	}
	list, err := bucketlist.RestoreState(ctx, buckets, published, source)
	if err != nil {
		return 0, err
	}
	defer list.Close()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	ledgerState, applier := state.New(list, applyCacheBytes), apply.NewApplier(true)
	var previous, current xdr.LedgerHeaderHistoryEntry
	var cpuTime time.Duration
	var transactionCount int
	err = xdr.SafeUnmarshal(start.Header, &previous)
	for index := 0; index < len(ledgers) && err == nil; index++ {
		if err = xdr.SafeUnmarshal(ledgers[index].Header, &current); err != nil || len(current.Header.ScpValue.Upgrades) > 0 {
			break
		}
		if index == len(ledgers)/2 {
			cpuTime, transactionCount = 0, 0
		}
		var transactions []*replay.Transaction
		if transactions, err = parseTransactions(passphrase, ledgers[index].Transactions); err != nil {
			break
		}
		startTime := getThreadTime()
		err = applyLedger(applier, ledgerState, &previous.Header, &current.Header, transactions, func() { cpuTime += getThreadTime() - startTime })
		if transactionCount += len(transactions); err == nil {
			err = ledgerState.FinishLedger(func(changes []bucketlist.Change) error {
				return list.AddBatch(ledgers[index].Sequence, uint32(current.Header.LedgerVersion), changes)
			})
		}
		previous, current = current, xdr.LedgerHeaderHistoryEntry{}
	}
	return cpuTime.Seconds() / float64(max(transactionCount, 1)), err
}

func parseTransactions(passphrase string, record []byte) ([]*replay.Transaction, error) {
	envelopes, err := archive.AppendEnvelopes(nil, record)
	transactions := make([]*replay.Transaction, len(envelopes))
	for index := 0; index < len(envelopes) && err == nil; index++ {
		transactions[index], err = replay.ParseTransaction(archive.ComputeNetworkID(passphrase), envelopes[index])
	}
	return transactions, err
}

// applyLedger calls stopTimer before it compares the results with header.
func applyLedger(applier *apply.Applier, ledgerState *state.State, previous, header *xdr.LedgerHeader, transactions []*replay.Transaction, stopTimer func()) error {
	new(apply.Sorter).SortForApply(transactions, (*chain.Hash)(&header.ScpValue.TxSetHash))
	ledgerState.Counters = state.Counters{
		TotalCoins: int64(previous.TotalCoins), FeePool: int64(previous.FeePool), InflationSequence: uint32(previous.InflationSeq), IDPool: uint64(previous.IdPool),
	}
	output, err := applier.Apply(ledgerState, signature.Trusted{}, apply.Ledger{
		Sequence: uint32(header.LedgerSeq), CloseTime: uint64(header.ScpValue.CloseTime), Version: uint32(header.LedgerVersion),
		BaseFee: uint32(header.BaseFee), BaseReserve: uint32(header.BaseReserve),
	}, apply.ComputeBaseFee(uint32(header.BaseFee), uint32(header.MaxTxSetSize), transactions), transactions)
	if stopTimer(); err == nil && sha256.Sum256(output.Results) != header.TxSetResultHash {
		return fmt.Errorf("the results of ledger %d differ from its header", header.LedgerSeq)
	}
	return err
}

func getThreadTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now) // fails only on invalid arguments
	return time.Duration(now.Nano())
}
