package datalake

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/source/tip"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/sep54"
	"ledgersync/internal/wire/protocol"
)

// pageLedgers is the page size for Stellar RPC. A ledger of the public network takes a few MiB.
const pageLedgers = 16

const (
	// layoutLifetime is the least time between two reads of a lake's manifest.
	layoutLifetime = httpclient.MaxBackoff
	// styleProbeBytes is the length of the magic number of an object.
	styleProbeBytes = 4
)

// LayoutHint is the remedy for a source without a manifest.
const LayoutHint = "expected the directory with " + sep54.ConfigPath + ", or #ledgers_per_batch=N&batches_per_partition=N for a lake without it"

// GetName returns the name of a meta source in status and errors, which has no credentials. It is empty for an invalid URL.
func GetName(url string) string {
	name, _ := mirror.NormalizeURL(url)
	return name
}

func isHTTP(name string) bool { return strings.HasPrefix(name, "http") }

// member is one meta source.
type member struct {
	config protocol.MirrorConfig
	name   string // in status and errors
	// isNetwork marks an endpoint of --network, which is asked only for what the other sources lack.
	isNetwork bool
	// layout is nil until the source has answered.
	layout atomic.Pointer[layout]
	// isLayoutInDoubt is true after a fetch without a good copy.
	isLayoutInDoubt atomic.Bool
	client          atomic.Pointer[tip.Client]
	reads           *semaphore.Weighted // of Reader.ReadMeta
	// lowestServed and highestServed bound the ledgers that the source should have.
	lowestServed, highestServed atomic.Uint32
	// gapTime is when the source last could not complete a checkpoint that it had begun, or nil.
	gapTime atomic.Pointer[time.Time]
}

// layout is what a source has turned out to be. It is immutable.
type layout struct {
	endpoint *tip.Client // nil for a lake
	lake     sep54.Config
	// styles holds the path styles that the lake may have. It has one element once an object was found.
	styles []sep54.PathStyle
	// isAssumed is true if lake is from the options of the URL, for want of a manifest.
	isAssumed bool
	readTime  time.Time
}

// getBatchSize returns the number of ledgers that one request yields, or 0 if that is not known yet.
func (m *member) getBatchSize() uint32 {
	switch known := m.layout.Load(); {
	case known == nil:
		return 0
	case known.endpoint != nil:
		return pageLedgers
	default:
		return known.lake.LedgersPerBatch
	}
}

// noteServed widens the served range. A lost update only delays blame for a missing object.
func (m *member) noteServed(ledger chain.Sequence) {
	if lowest := m.lowestServed.Load(); lowest == 0 || uint32(ledger) < lowest {
		m.lowestServed.Store(uint32(ledger))
	}
	m.highestServed.Store(max(m.highestServed.Load(), uint32(ledger)))
}

// isDue reports whether m has served ledgers on both sides of ledger. A lake may start late or lag.
func (m *member) isDue(ledger chain.Sequence) bool {
	return !m.isNetwork && m.lowestServed.Load() < uint32(ledger) && uint32(ledger) < m.highestServed.Load()
}

// locate implements mirror.ObjectRequest.Locate for the batch with the first of ledgers.
func (m *member) locate(ctx context.Context, endpoint mirror.Endpoint, passphrase string, ledgers chain.Range) (path string, content []byte, err error) {
	known, err := m.getLayout(ctx, endpoint, passphrase)
	if err != nil {
		return sep54.ConfigPath, nil, err
	}
	switch {
	case known.endpoint != nil:
		return requestPage(ctx, known.endpoint, ledgers)
	case len(known.styles) == 1:
		return known.lake.FormatPath(ledgers.First, known.styles[0]), nil, nil
	}
	var failure error
	for _, style := range known.styles {
		path = known.lake.FormatPath(ledgers.First, style)
		prefix, err := endpoint.ReadPrefix(ctx, path, styleProbeBytes)
		switch {
		case mirror.IsMissingError(err):
			failure = cmp.Or(failure, err)
			continue
		case mirror.IsForbiddenError(err):
			failure = err
			continue
		case err == nil && sep54.IsCompressed(prefix): // An error page with the status 200 says nothing about the style.
			m.layout.CompareAndSwap(known, &layout{lake: known.lake, styles: []sep54.PathStyle{style}, readTime: known.readTime})
		}
		return path, nil, err
	}
	return known.lake.GetPath(ledgers.First), nil, failure
}

// getLayout returns the layout of m. A lake's is discovered again until an object is found with it, and after a fetch without a good copy.
func (m *member) getLayout(ctx context.Context, endpoint mirror.Endpoint, passphrase string) (*layout, error) {
	known := m.layout.Load()
	isConfirmed := known != nil && len(known.styles) == 1
	if known != nil && (known.endpoint != nil || time.Since(known.readTime) < layoutLifetime || isConfirmed && !m.isLayoutInDoubt.Swap(false)) {
		return known, nil
	}
	found, err := m.discoverLayout(ctx, endpoint, passphrase)
	if isConfirmed && (err != nil || found.isAssumed || found.endpoint != nil || found.lake == known.lake) {
		found, err = new(*known), nil
	}
	if err != nil {
		return nil, err
	}
	found.readTime = time.Now()
	m.layout.CompareAndSwap(known, found)
	return m.layout.Load(), nil
}

// getClient returns the one client of m, which remembers Retry-After between attempts.
func (m *member) getClient() (*tip.Client, error) {
	if m.client.Load() == nil {
		client, err := tip.NewClient(m.config.URL)
		if err != nil {
			return nil, err
		}
		m.client.CompareAndSwap(nil, client)
	}
	return m.client.Load(), nil
}

// discoverLayout reads the manifest of a lake. An HTTP source with neither that nor layout options must be Stellar RPC.
func (m *member) discoverLayout(ctx context.Context, endpoint mirror.Endpoint, passphrase string) (*layout, error) {
	var lakeErr error
	if !m.isNetwork {
		var data []byte
		var config sep54.Config
		if data, lakeErr = endpoint.ReadFile(ctx, sep54.ConfigPath, archive.MaxStateBytes); lakeErr == nil {
			config, lakeErr = sep54.ParseConfig(data)
		}
		if lakeErr == nil {
			return &layout{lake: config, styles: sep54.PathStyles}, cmp.Or(checkPassphrase(config.NetworkPassphrase, passphrase), m.checkStatedLayout(config))
		}
		if mirror.IsRateLimitError(lakeErr) {
			return nil, lakeErr
		}
		if m.config.HasLayout() && ctx.Err() == nil { // A server may refuse an absent manifest in any way.
			return &layout{lake: sep54.NewLayout(m.config.LedgersPerBatch, m.config.BatchesPerPartition), styles: sep54.OlderPathStyles, isAssumed: true}, nil
		}
		if !isHTTP(endpoint.URL) {
			return nil, describeLayoutError(lakeErr, data != nil, "it is not a SEP-54 data lake: "+lakeErr.Error())
		}
	}
	client, err := m.getClient()
	if err != nil {
		return nil, err
	}
	if m.isNetwork { // It is known to be Stellar RPC, and need not offer getNetwork.
		client.RequirePassphrase(passphrase)
		return &layout{endpoint: client}, nil
	}
	actual, err := client.GetPassphrase(ctx)
	switch {
	case err == nil:
		err = checkPassphrase(actual, passphrase)
	case lakeErr != nil:
		// Both kinds of server fail in many ways on the other's request, so neither answer is definite.
		err = fmt.Errorf("it is neither a SEP-54 data lake (%s: %s) nor Stellar RPC (%s)", sep54.ConfigPath, lakeErr.Error(), err.Error())
		if mirror.IsMissingError(lakeErr) {
			err = fmt.Errorf("%w; a lake without it needs #ledgers_per_batch=N", err)
		}
	}
	if err != nil {
		client.Close()
		return nil, err
	}
	return &layout{endpoint: client}, nil
}

// checkStatedLayout returns an error if the options of m contradict the manifest of its lake.
func (m *member) checkStatedLayout(manifest sep54.Config) error {
	if cmp.Or(m.config.LedgersPerBatch, manifest.LedgersPerBatch) != manifest.LedgersPerBatch || cmp.Or(m.config.BatchesPerPartition, manifest.BatchesPerPartition) != manifest.BatchesPerPartition {
		return mirror.NewMissingError(fmt.Sprintf("its %s states ledgersPerBatch %d and batchesPerPartition %d; remove ledgers_per_batch and batches_per_partition",
			sep54.ConfigPath, manifest.LedgersPerBatch, manifest.BatchesPerPartition))
	}
	return nil
}

// describeLayoutError returns a definite answer if the manifest is absent or was read, and otherwise cause.
func describeLayoutError(cause error, wasRead bool, reason string) error {
	if wasRead || mirror.IsMissingError(cause) {
		return mirror.NewMissingError(reason + "; " + LayoutHint)
	}
	return cause
}

func checkPassphrase(actual, expected string) error {
	if actual != "" && expected != "" && actual != expected {
		return mirror.NewMissingError(fmt.Sprintf("it has the network passphrase %.80q, expected %.80q", actual, expected))
	}
	return nil
}

// requestPage returns a page of getLedgers as an uncompressed batch.
func requestPage(ctx context.Context, endpoint *tip.Client, ledgers chain.Range) (path string, content []byte, err error) {
	path = fmt.Sprintf("getLedgers from %d", ledgers.First)
	records, err := endpoint.GetRawMeta(ctx, ledgers.First, min(ledgers.Count(), pageLedgers))
	if outside, isOutside := errors.AsType[*tip.OutOfWindowError](err); isOutside && outside.Cause == nil {
		err = mirror.NewMissingError(fmt.Sprintf("missing (the endpoint has ledgers %s)", outside.Window))
	} else if _, isMixed := errors.AsType[*tip.MixedNetworksError](err); isMixed {
		err = mirror.NewMissingError(err.Error())
	} else if errors.Is(err, tip.ErrOverloaded) {
		err = mirror.NewOverloadError(err.Error())
	}
	if err != nil {
		return path, nil, err
	}
	return path, sep54.JoinBatch(ledgers.First, records), nil
}

// close closes idle connections. A nil l is allowed.
func (l *layout) close() {
	if l != nil && l.endpoint != nil {
		l.endpoint.Close()
	}
}
