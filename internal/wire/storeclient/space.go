package storeclient

import (
	"context"
	"strconv"
)

// SpareBytesPath takes a GET of the store's free disk space that is not reserved, as a decimal number.
const SpareBytesPath = "/store/spare-bytes"

// GetSpareBytes returns the answer of the store at address to SpareBytesPath.
func (c *Client) GetSpareBytes(ctx context.Context, address string) (int64, error) {
	text, err := c.fetchText(ctx, address, SpareBytesPath)
	if err != nil {
		return 0, err
	}
	return strconv.ParseInt(string(text), 10, 64)
}
