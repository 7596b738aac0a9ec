package storeclient

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"ledgersync/internal/platform/activity"
	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// FetchState returns the state file of checkpoint from a segment of any store,
// stitched or not, or ErrNotFound. The caller verifies it against the header.
func (c *Client) FetchState(ctx context.Context, stores []protocol.StoreInfo, checkpoint chain.Sequence) (state []byte, err error) {
	err = c.fetchFromAny(ctx, stores, uint64(checkpoint), fmt.Sprintf("%s/%d", StatesPath, checkpoint), func(content io.Reader) (err error) {
		state, err = io.ReadAll(io.LimitReader(content, archive.MaxStateBytes))
		return err
	})
	return state, err
}

// FetchSegment calls consume with the segment of exactly ledgers that the store at address holds.
func (c *Client) FetchSegment(ctx context.Context, address string, ledgers chain.Range, consume func(content io.Reader, sizeBytes int64) error) error {
	return c.fetch(ctx, address, fmt.Sprintf("%s/%d/%d", SegmentsPath, ledgers.First, ledgers.Last), func(transfer *download) error {
		return consume(transfer, transfer.sizeBytes)
	})
}

// maxStoreAttempts bounds the time that a caller loses before it falls back to the mirrors.
const maxStoreAttempts = 3

// rankReadableStores returns the connected stores in the order for key, in which the first ones are in different zones.
func rankReadableStores(stores []protocol.StoreInfo, key uint64) []protocol.Member {
	readable := make([]protocol.StoreInfo, len(stores))
	for i, store := range stores {
		readable[i] = store
		readable[i].Writable = store.Connected || store.Writable
		readable[i].HasSlowDisk = false
	}
	preferred, others := protocol.SplitByZone(stores, protocol.RankStores(readable, key), nil)
	return append(preferred, others...)
}

func (c *Client) fetchFromAny(ctx context.Context, stores []protocol.StoreInfo, key uint64, path string, consume func(io.Reader) error) error {
	ranked := rankReadableStores(stores, key)
	err := fmt.Errorf("fetch %s: no store is connected: %w", path, ErrNotFound)
	for _, store := range ranked[:min(len(ranked), maxStoreAttempts)] {
		err = c.fetch(ctx, store.Address, path, func(transfer *download) error { return consume(transfer) })
		if err == nil || errors.Is(err, ErrNotFound) || ctx.Err() != nil {
			break
		}
	}
	return err
}

func (c *Client) fetch(ctx context.Context, address, path string, consume func(*download) error) error {
	transfer := &download{ctx: ctx, client: c, url: "https://" + address + path}
	defer transfer.close()
	err := transfer.open()
	if err == nil {
		err = consume(transfer)
	}
	if err != nil {
		return fmt.Errorf("fetch %s from store %s: %w", path, address, err)
	}
	return nil
}

// download is a response body that resumes after a broken connection, as long
// as each request makes progress and the entity tag stays the same.
type download struct {
	ctx    context.Context
	client *Client
	url    string
	// isPost makes the request an idempotent POST of requestBody. Its response has no entity tag.
	isPost      bool
	requestBody []byte

	entityTag           string
	offset, startOffset int64
	sizeBytes           int64
	requestContext      context.Context
	stall               *httpclient.StallTimer
	body                io.ReadCloser
	err                 error // sticky
}

func (d *download) open() error {
	d.close()
	d.startOffset = d.offset
	d.requestContext, d.stall = d.client.startStallTimer(d.ctx)
	method := http.MethodGet
	if d.isPost {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(d.requestContext, method, d.url, bytes.NewReader(d.requestBody))
	if err != nil {
		return err
	}
	request.Header["Idempotency-Key"] = nil // lets net/http repeat a POST if an idle connection was closed
	if d.offset > 0 {
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-", d.offset))
		request.Header.Set("If-Range", d.entityTag)
	}
	response, err := d.client.send(request) //nolint:bodyclose // closed by d.close
	if err != nil {
		return err
	}
	d.stall.Pause()
	d.body, d.entityTag = response.Body, response.Header.Get("ETag")
	d.sizeBytes = d.offset + response.ContentLength
	if d.offset > 0 && response.StatusCode != http.StatusPartialContent {
		return fmt.Errorf("resume at offset %d: the file has changed", d.offset)
	}
	return nil
}

func (d *download) Read(buffer []byte) (byteCount int, _ error) {
	for byteCount == 0 && d.err == nil && len(buffer) > 0 {
		// The timer runs only inside Read, so a slow consumer is not a stall.
		d.stall.Reset()
		byteCount, d.err = d.body.Read(buffer)
		d.stall.Pause()
		if d.offset += int64(byteCount); byteCount > 0 {
			activity.Note(d.ctx)
		}
		switch {
		case d.err == nil || errors.Is(d.err, io.EOF):
		case d.requestContext.Err() != nil:
			d.err = context.Cause(d.requestContext)
		case d.offset > d.startOffset && d.entityTag != "":
			d.err = d.open()
		}
	}
	return byteCount, d.err
}

func (d *download) close() {
	if d.body != nil {
		_ = d.body.Close()
	}
	if d.stall != nil {
		d.stall.Stop()
	}
	d.body, d.stall = nil, nil
}
