package nodeclient

import (
	"context"
	"io"
	"net/http"
	"strings"

	"ledgersync/internal/platform/httpclient"
)

// Open sends one request without a body, and returns the body of a successful
// reply with its size, which is -1 if unknown. It does not retry.
func (c *Client) Open(ctx context.Context, method, path string) (body io.ReadCloser, sizeBytes int64, err error) {
	path, query, _ := strings.Cut(path, "?")
	target := c.baseURL.JoinPath(path)
	target.RawQuery = query
	ctx, stall := httpclient.StartStallTimer(ctx, c.StallTimeout)
	defer func() {
		if err != nil {
			stall.Stop()
		}
	}()
	request, err := http.NewRequestWithContext(ctx, method, target.String(), nil)
	if err != nil {
		return nil, 0, err
	}
	c.setHeaders(request)
	response, err := c.http.Do(request)
	if err != nil {
		return nil, 0, httpclient.RedactError(err, c.baseURL)
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		return nil, 0, c.readStatusError(response)
	}
	return stall.OwnBody(response.Body), response.ContentLength, nil
}
