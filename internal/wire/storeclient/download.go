package storeclient

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"ledgersync/internal/platform/activity"
	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// FetchBucket calls consume with a bucket for segment.DecodeFile, from the first of
// stores in rendezvous order that answers. That store finds the bucket in any
// store's segment or, with Settings.ReadThrough, fetches it from the mirrors.
// A broken transfer is resumed with a Range request.
//
// consume must verify the hash. If it fails, it is called again with the copy
// of the next store, so it must start from nothing each time. After any error,
// ErrNotFound included, the caller falls back to the mirrors.
func (c *Client) FetchBucket(ctx context.Context, stores []protocol.StoreInfo, hash chain.Hash, consume func(compressed io.Reader) error) error {
	return c.fetchFromAny(ctx, stores, GetBucketKey(hash), BucketsPath+"/"+hash.String(), consume)
}

// GetBucketKey returns the key of a bucket for protocol.RankStores.
func GetBucketKey(hash chain.Hash) uint64 { return binary.BigEndian.Uint64(hash[:]) }

// FetchSegmentBucket is FetchBucket from the segment of checkpoint on the store at address.
func (c *Client) FetchSegmentBucket(ctx context.Context, address string, hash chain.Hash, checkpoint chain.Sequence, consume func(compressed io.Reader) error) error {
	path := fmt.Sprintf("%s/%s?%s=%d", BucketsPath, hash, CheckpointParameter, checkpoint)
	return c.fetch(ctx, address, path, func(transfer *download) error { return consume(transfer) })
}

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

func rankReadableStores(stores []protocol.StoreInfo, key uint64) []protocol.Member {
	readable := make([]protocol.StoreInfo, len(stores))
	for i, store := range stores {
		readable[i] = protocol.StoreInfo{Member: store.Member, Writable: store.Connected || store.Writable}
	}
	return protocol.RankStores(readable, key)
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
	// A response without a length passes on a mirror's copy before it is verified.
	// If it fails, the same store soon has a better one.
	if err != nil && transfer.sizeBytes < 0 && strings.HasPrefix(path, BucketsPath) && !strings.Contains(path, "?") && ctx.Err() == nil {
		transfer.close()
		*transfer = download{ctx: ctx, client: c, url: transfer.url + "?" + CompleteParameter}
		if err = transfer.open(); err == nil {
			err = consume(transfer)
		}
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
	request, err := http.NewRequestWithContext(d.requestContext, http.MethodGet, d.url, nil)
	if err != nil {
		return err
	}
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
