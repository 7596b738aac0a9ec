package tip

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	rpc "github.com/stellar/go-stellar-sdk/protocols/rpc"

	"ledgersync/internal/platform/activity"
	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
)

var errReplyTooLarge = fmt.Errorf("the reply has more than %d bytes; if it is one ledger, %w", maxReplyBytes, archive.ErrLedgerTooLarge)

// progressBytes is the part of a reply that counts as progress. No error reply is as long.
const progressBytes = 64 << 10

// progressCounter calls noteProgress for each progressBytes that are written to it.
type progressCounter struct {
	noteProgress func()
	pendingBytes int
}

func (c *progressCounter) Write(data []byte) (int, error) {
	if c.pendingBytes += len(data); c.pendingBytes >= progressBytes {
		c.pendingBytes = 0
		c.noteProgress()
	}
	return len(data), nil
}

// readReply reads body, and acquires slot before it reads more than largeReplyBytes.
func readReply(ctx context.Context, body io.Reader, slot *archive.LargeInputSlot) ([]byte, error) {
	body = io.TeeReader(body, &progressCounter{noteProgress: activity.GetObserver(ctx)})
	content, err := io.ReadAll(io.LimitReader(body, largeReplyBytes))
	if err != nil || len(content) < largeReplyBytes {
		return content, err
	}
	if err := slot.Acquire(ctx); err != nil {
		return nil, err
	}
	content = append(make([]byte, 0, maxReplyBytes+1), content...)
	for len(content) <= maxReplyBytes {
		count, err := body.Read(content[len(content):cap(content)])
		content = content[:len(content)+count]
		if errors.Is(err, io.EOF) && len(content) <= maxReplyBytes {
			return content, nil
		} else if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
	}
	return nil, errReplyTooLarge
}

// getStallTimeout doubles the timeout of getLedgers with each timeout of a single ledger.
// An endpoint encodes its whole reply before the first byte, which takes long for a large ledger.
func (c *endpoint) getStallTimeout(ctx context.Context, method string) time.Duration {
	const maxDoublingCount = 3
	if method != rpc.GetLedgersMethodName {
		return c.stallTimeout
	}
	if ctx.Value(historyKey{}) != nil {
		return httpclient.LongStallTimeout
	}
	return c.stallTimeout << min(c.ledgerStallCount.Load(), maxDoublingCount)
}

// compactor is a result that can free a part of its memory.
type compactor interface{ compact() }

// metaElement is an element of a page, with its meta.
type metaElement struct {
	Hash chain.Hash `json:"hash"`
	Meta []byte     `json:"metadataXdr"`
}

func (p *page[Element]) compact() {
	for index := range p.Ledgers {
		if element, hasMeta := any(&p.Ledgers[index]).(*metaElement); hasMeta && len(element.Meta) <= archive.MaxLedgerBytes {
			element.Meta = ledgermeta.Compact(element.Meta)
		}
	}
}
