package query

import (
	"context"
	"iter"
	"sync"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
	"ledgersync/internal/store/reader"
)

// minBackgroundConversionBytes is the size of meta from which its conversion costs much more than a goroutine.
const minBackgroundConversionBytes = 64 << 10

// coreLedger is a ledger with its meta in the form that clients get.
type coreLedger struct {
	*reader.Ledger
	coreMeta  []byte
	err       error
	converter *ledgermeta.Converter // holds coreMeta, unless that is the ledger's own
	done      sync.WaitGroup
}

// startConversion reports whether the conversion of ledger continues in the background. With readError there is none.
func (c *coreLedger) startConversion(ledger *reader.Ledger, readError error) (isPending bool) {
	c.Ledger, c.err = ledger, readError
	if readError != nil {
		return false
	}
	convert := func() { c.coreMeta, c.err = c.converter.ConvertToCoreForm(ledger.Meta) }
	if len(ledger.Meta) < minBackgroundConversionBytes || !ledgermeta.MayNeedConversion(ledger.Meta) {
		convert()
		return false
	}
	c.done.Go(convert)
	return true
}

func (c *coreLedger) waitForResult() (*coreLedger, error) {
	c.done.Wait()
	return c, c.err
}

func (c *coreLedger) release() {
	c.done.Wait()
	c.converter.Release()
}

// readCoreLedgers is Backend.ReadAllLedgers for replies with meta. Each element is valid until the next.
// A large ledger is converted while the one before it is written and the one after it is read.
func (h *Handler) readCoreLedgers(ctx context.Context, ledgers chain.Range) iter.Seq2[*coreLedger, error] {
	return func(yield func(*coreLedger, error) bool) {
		current, previous := &coreLedger{converter: ledgermeta.AcquireConverter()}, &coreLedger{converter: ledgermeta.AcquireConverter()}
		defer current.release()
		defer previous.release()
		isPreviousPending := false
		for ledger, err := range h.backend.ReadAllLedgers(ctx, ledgers) {
			isPending := current.startConversion(ledger, err)
			if isPreviousPending && !yield(previous.waitForResult()) {
				return
			}
			if !isPending && !yield(current, current.err) {
				return
			}
			current, previous, isPreviousPending = previous, current, isPending
		}
		if isPreviousPending {
			yield(previous.waitForResult())
		}
	}
}
