package export

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"

	"ledgersync/internal/engine"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
	"ledgersync/internal/wire/nodeclient"
	"ledgersync/internal/wire/protocol"
)

// maxRequestLedgers bounds one request for meta, and so what its repetition reads again.
const maxRequestLedgers = 4 * chain.CheckpointLedgers

// getStatusWithMeta returns the status of a node that has meta.
func getStatusWithMeta(ctx context.Context, client *nodeclient.Client) (*protocol.Status, error) {
	status, err := client.GetStatus(ctx)
	if err == nil && !engine.GetCapabilities(status.Identity.Engine).Has(chain.CapabilityMeta) {
		return nil, fmt.Errorf("the node has no meta, because it runs with --engine %s; use --format archive", status.Identity.Engine)
	}
	return status, err
}

// digestChain computes the content digest of consecutive ledgers from the start of a checkpoint.
type digestChain struct {
	next                                 chain.Sequence
	previousCheckpoint, running, content chain.Hash
	converter                            ledgermeta.Converter
	// canonical is the canonical meta of the last ledger. It is valid until the next is added.
	canonical []byte
}

// addLedger takes meta in the core form, or in the canonical form as an earlier release serves and exports it. It returns the core form.
func (d *digestChain) addLedger(meta []byte) (coreMeta []byte, _ error) {
	coreMeta = meta
	canonical, err := d.converter.RevertToCanonicalForm(meta)
	if err == nil && bytes.Equal(meta, canonical) {
		coreMeta, err = ledgermeta.ConvertToCoreForm(meta)
	}
	var hash chain.Hash
	if err == nil {
		hash, err = ledgermeta.GetLedgerHash(meta)
	}
	if err != nil {
		return nil, fmt.Errorf("meta of ledger %d: %w", d.next, err)
	}
	d.running = chain.ComputeRunningDigest(d.running, &chain.Ledger{Sequence: d.next, Hash: hash, Meta: canonical})
	if d.content = chain.ComputeContentDigest(d.previousCheckpoint, d.running); d.next.IsCheckpoint() {
		d.previousCheckpoint = d.content
	}
	d.canonical = canonical
	d.next++
	return coreMeta, nil
}

// startDigestChain returns the chain whose next ledger is first.
func (e *exporter) startDigestChain(ctx context.Context, first chain.Sequence) (digestChain, error) {
	base, err := e.client.GetHeader(ctx, first.CheckpointRange().First-1)
	if err != nil {
		return digestChain{}, err
	}
	digests := digestChain{next: base.Sequence + 1, previousCheckpoint: base.ContentDigest}
	err = e.readMeta(ctx, &digests, first-1, func([]byte) error { return nil })
	return digests, err
}

// checkContent returns an error unless the meta of ledgers, the last that were added, gives the content digest expected.
func (d *digestChain) checkContent(ledgers chain.Range, expected chain.Hash) error {
	if d.content != expected {
		return fmt.Errorf("the node's meta of ledgers %s gives the content digest %s, expected %s", ledgers, d.content, expected)
	}
	return nil
}

// readMeta adds the node's meta up to last to digests, and passes the core form of each ledger to visit once.
// That is valid only during the call.
func (e *exporter) readMeta(ctx context.Context, digests *digestChain, last chain.Sequence, visit func(meta []byte) error) error {
	var visitError error // It is kept apart, since the client would repeat the request if the connection had also failed.
	var record []byte
	for digests.next <= last {
		requested := chain.Range{First: digests.next, Last: min(digests.next+maxRequestLedgers-1, last)}
		path := fmt.Sprintf("/v1/meta?from=%d&to=%d", requested.First, requested.Last)
		err := e.client.Get(ctx, path, func(body io.Reader) (err error) {
			records := archive.NewRecordReader(bufio.NewReader(body), archive.MaxLedgerBytes)
			for ledger := requested.First; ledger <= requested.Last && visitError == nil; ledger++ {
				record, err = records.AppendNext(record[:0])
				if err == nil && ledger == digests.next { // A repeated request starts from its first ledger again.
					var meta []byte
					if meta, err = digests.addLedger(record); err == nil {
						visitError = visit(meta)
					}
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
		if err = cmp.Or(visitError, err); err != nil {
			return err
		}
	}
	return nil
}
