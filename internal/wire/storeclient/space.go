package storeclient

import (
	"context"
	"time"
)

// Each takes a GET of a decimal number.
const (
	// SpareBytesPath gives the store's free disk space that is not reserved.
	SpareBytesPath = "/store/spare-bytes"
	// BacklogPath gives the mean age in nanoseconds of the store's unfinished large uploads, or more while it writes a large object.
	BacklogPath = "/store/backlog"
)

// GetSpareBytes returns the answer of the store at address to SpareBytesPath.
func (c *Client) GetSpareBytes(ctx context.Context, address string) (int64, error) {
	return parseNumber(c.fetchText(ctx, address, SpareBytesPath))
}

// FetchBacklog returns the answer of the store at address to BacklogPath.
func (c *Client) FetchBacklog(ctx context.Context, address string) (time.Duration, error) {
	nanoseconds, err := parseNumber(c.fetchText(ctx, address, BacklogPath))
	return time.Duration(nanoseconds), err
}
