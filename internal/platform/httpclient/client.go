package httpclient

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"time"

	"ledgersync/internal/platform/wait"
)

// Sender sends one request, as *http.Client does.
type Sender interface {
	Do(*http.Request) (*http.Response, error)
}

// Client applies the rules for a server outside the cluster to each request. A zero field disables its rule. A copy shares the Breaker.
type Client struct {
	Sender Sender
	// Address is the server's URL, whose secrets appear in no error of a request or its body.
	Address *url.URL
	// StallTimeout fails a request that sends nothing, or receives nothing, for this long. The error matches ErrStalled.
	StallTimeout time.Duration
	// StallBytes is how much a Read of the body must receive within StallTimeout, so that an occasional byte counts as a stall.
	StallBytes int
	// Breaker receives the Retry-After of each 429 and 5xx. A request waits for it up to MaxBackoff, and otherwise fails with ErrRetryAfter.
	Breaker *Breaker
	// IgnoresRetryAfter reports whether the Retry-After of response concerns only its request.
	IgnoresRetryAfter func(response *http.Response) bool
}

// Do sends request once. The caller closes the body of the response.
func (c *Client) Do(request *http.Request) (*http.Response, error) {
	if c.Breaker != nil {
		if err := c.Breaker.WaitForRetryAfter(request.Context(), MaxBackoff); err != nil {
			return nil, err
		}
	}
	response, err := c.sendWithStallTimeout(request)
	if err != nil {
		return nil, c.redactError(err)
	}
	isRefusal := response.StatusCode == http.StatusTooManyRequests || response.StatusCode >= http.StatusInternalServerError
	if c.Breaker != nil && isRefusal && (c.IgnoresRetryAfter == nil || !c.IgnoresRetryAfter(response)) {
		c.Breaker.RecordRetryAfter(response.StatusCode, ParseRetryAfter(response.Header.Get("Retry-After"), time.Now()))
	}
	return response, nil
}

func (c *Client) redactError(err error) error {
	if c.Address == nil || err == nil || err == io.EOF { //nolint:errorlint // Only io.EOF itself is the end.
		return err
	}
	return RedactError(err, c.Address)
}

func (c *Client) sendWithStallTimeout(request *http.Request) (*http.Response, error) {
	if c.StallTimeout == 0 {
		return c.Sender.Do(request)
	}
	ctx, stall := StartStallTimer(request.Context(), c.StallTimeout)
	request = request.WithContext(ctx)
	if request.ContentLength > maxUnmonitoredBytes {
		request.Body = uploadBody{request.Body, stall}
	}
	response, err := c.Sender.Do(request)
	if err != nil {
		if cause := context.Cause(ctx); errors.Is(cause, ErrStalled) {
			err = cause
		}
		stall.Stop()
		return nil, err
	}
	stall.Pause()
	response.Body = stall.OwnBody(responseBody{response.Body, c})
	return response, nil
}

// maxUnmonitoredBytes is the size of a request body that the transport sends in one write.
const maxUnmonitoredBytes = 4 << 10

// uploadBody restarts the stall timeout whenever the transport has sent what it read before.
type uploadBody struct {
	io.ReadCloser
	stall *StallTimer
}

func (b uploadBody) Read(buffer []byte) (int, error) {
	b.stall.Reset()
	return b.ReadCloser.Read(buffer)
}

// responseBody reads at least Client.StallBytes at a time, and redacts errors.
type responseBody struct {
	io.ReadCloser
	client *Client
}

func (b responseBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	for count < min(len(buffer), b.client.StallBytes) && err == nil {
		var added int
		added, err = b.ReadCloser.Read(buffer[count:])
		count += added
	}
	return count, b.client.redactError(err)
}

// Attempt is the outcome of one call of the function that Retry repeats.
type Attempt struct {
	Err error
	// IsTransient means that a repetition may succeed, and HasAdvanced that this attempt got further than every earlier one.
	IsTransient, HasAdvanced bool
}

// Retry calls attempt with backoff until it succeeds, fails definitely, or has failed for timeout without advancing.
// It returns the last error, or that of ctx.
func Retry(ctx context.Context, timeout time.Duration, attempt func() Attempt) error {
	var deadline time.Time
	var result Attempt
	schedule := func(failureCount int) time.Duration { return min(ComputeBackoff(failureCount+1), time.Until(deadline)) }
	isDone := wait.Retry(ctx, schedule, func() bool {
		result = attempt()
		if deadline.IsZero() || result.HasAdvanced {
			deadline = time.Now().Add(timeout)
		}
		return result.Err == nil || !result.IsTransient || !time.Now().Before(deadline)
	})
	if !isDone {
		return ctx.Err()
	}
	return result.Err
}
