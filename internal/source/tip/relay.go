package tip

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"
)

// relayDelay is how long a route may give no response before the next one races it. Three routes start within defaultStallTimeout.
const relayDelay = defaultStallTimeout * 2 / 5

var (
	// relayedHeaders are the only headers that a relay passes on, in either direction.
	relayedHeaders = []string{"Authorization", "Content-Type", "Location", "Retry-After"}
	// routeFailureCodes are the statuses of a proxy or an address filter, which another machine may not meet.
	routeFailureCodes = []int{http.StatusForbidden, http.StatusProxyAuthRequired, http.StatusBadGateway, http.StatusGatewayTimeout}
	// errRelayFailed omits its cause, which may quote the URL.
	errRelayFailed = errors.New("the relay received no complete reply from the network endpoint")
)

// RelayRequest is a POST request to an endpoint.
type RelayRequest struct {
	URL    string
	Header http.Header
	Body   []byte
}

// RelayReply is the endpoint's response to a RelayRequest.
type RelayReply struct {
	StatusCode int
	Header     http.Header
	Body       []byte
}

// Relay calls SendRelayed in another process, which is trusted like the endpoint.
type Relay func(context.Context, *RelayRequest) (*RelayReply, error)

// SendRelayed sends request through transport.
func SendRelayed(ctx context.Context, transport http.RoundTripper, request *RelayRequest) (*RelayReply, error) {
	outgoing, err := http.NewRequestWithContext(ctx, http.MethodPost, request.URL, bytes.NewReader(request.Body))
	if err != nil {
		return nil, errRelayFailed
	}
	outgoing.Header = selectRelayedHeaders(request.Header)
	outgoing.Header.Set("Via", "1.1 ledgersync")
	response, err := transport.RoundTrip(outgoing)
	if err != nil {
		return nil, errRelayFailed
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxReplyBytes+1))
	if err != nil || len(body) > maxReplyBytes {
		return nil, errRelayFailed
	}
	return &RelayReply{StatusCode: response.StatusCode, Header: selectRelayedHeaders(response.Header), Body: body}, nil
}

func selectRelayedHeaders(header http.Header) http.Header {
	selected := http.Header{}
	for _, name := range relayedHeaders {
		if value := header.Get(name); value != "" {
			selected.Set(name, value)
		}
	}
	return selected
}

// SetRelays makes c reach an endpoint through one of relays when it cannot do so itself. It must precede the first call.
func (c *Client) SetRelays(relays []Relay) {
	if len(relays) == 0 {
		return
	}
	for _, e := range c.endpoints {
		e.httpClient.Transport = &relayTransport{Transport: e.httpClient.Transport.(*http.Transport), relays: relays}
	}
}

// relayTransport has several routes to one endpoint. Route 0 is Transport, and the others are relays.
type relayTransport struct {
	*http.Transport
	relays []Relay
	// preferredRoute is the route of the last usable response.
	preferredRoute atomic.Int32
}

type routeResult struct {
	route    int
	response *http.Response
	err      error
}

func (r routeResult) closeBody() {
	if r.response != nil {
		_ = r.response.Body.Close()
	}
}

// RoundTrip returns the first usable response of any route, or else the result of route 0.
// The other attempts end with the context of request.
func (t *relayTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method != http.MethodPost { // after a redirect that changes the method
		return t.Transport.RoundTrip(request)
	}
	body, err := io.ReadAll(request.Body)
	if err = errors.Join(err, request.Body.Close()); err != nil {
		return nil, err
	}
	results, done := make(chan routeResult), make(chan struct{})
	defer close(done)
	var direct routeResult
	firstRoute, routeCount := int(t.preferredRoute.Load()), len(t.relays)+1
	for startedCount, failedCount := 0, 0; failedCount < routeCount; startedCount++ {
		if route := (firstRoute + startedCount) % routeCount; startedCount < routeCount {
			attempt := request.Clone(request.Context())
			go func() {
				result := t.sendRequest(route, attempt, body)
				select {
				case results <- result:
				case <-done:
					result.closeBody()
				}
			}()
		}
		select {
		case <-time.After(relayDelay):
		case result := <-results:
			if result.err == nil && !slices.Contains(routeFailureCodes, result.response.StatusCode) {
				t.preferredRoute.Store(int32(result.route))
				direct.closeBody()
				return result.response, nil
			}
			if failedCount++; result.route == 0 {
				direct = result
			}
		}
	}
	t.preferredRoute.Store(0)
	return direct.response, direct.err
}

func (t *relayTransport) sendRequest(route int, request *http.Request, body []byte) routeResult {
	result := routeResult{route: route}
	if route == 0 {
		request.Body = io.NopCloser(bytes.NewReader(body))
		result.response, result.err = t.Transport.RoundTrip(request) //nolint:bodyclose // RoundTrip returns or closes it.
		return result
	}
	var reply *RelayReply
	if reply, result.err = t.relays[route-1](request.Context(), &RelayRequest{URL: request.URL.String(), Header: request.Header, Body: body}); result.err == nil {
		result.response = &http.Response{StatusCode: reply.StatusCode, Header: reply.Header, Body: io.NopCloser(bytes.NewReader(reply.Body)), Request: request}
	}
	return result
}
