// Package httpclient is the client of servers outside the cluster: mirrors, lakes, object stores,
// the trusted network and the query port of a node. See journal/http-client.md.
package httpclient

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"time"

	"ledgersync/internal/platform/dial"
)

// StallTimeout is how long a source may send nothing. The other timers of requests to sources derive from it.
const StallTimeout = 10 * time.Second

const (
	// LongStallTimeout is StallTimeout, and the time for retries, for a caller that has no other server.
	LongStallTimeout = 6 * StallTimeout
	// MaxBackoff bounds the delay after consecutive failures, which doubles from minBackoff.
	MaxBackoff     = StallTimeout / 5
	minBackoff     = MaxBackoff / 80
	maxRetryAfter  = 10 * LongStallTimeout
	connectTimeout = 3 * StallTimeout
	maxRedirects   = 10
)

// NewTransport returns a transport that honors the proxy variables of the
// environment and does not decompress. It limits only connection set-up.
//
// It speaks HTTP/1.1, where cancelling a request closes its connection. HTTP/2
// would send the retry of a stalled request over the same dead connection.
func NewTransport() *http.Transport {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	return &http.Transport{
		Proxy:                  http.ProxyFromEnvironment,
		DialContext:            connect,
		TLSHandshakeTimeout:    connectTimeout,
		Protocols:              &protocols,
		DisableCompression:     true,
		MaxIdleConnsPerHost:    1024,
		IdleConnTimeout:        LongStallTimeout,
		MaxResponseHeaderBytes: 64 << 10,
		ReadBufferSize:         16 << 10,
	}
}

func connect(ctx context.Context, network, address string) (net.Conn, error) {
	return dial.Connect(ctx, network, address, connectTimeout)
}

// ConfineCredentials is a CheckRedirect function that keeps credentials within
// the origin of the first request. By default net/http sends Authorization to
// subdomains, other ports and plain HTTP, and the path and query in Referer.
func ConfineCredentials(request *http.Request, previous []*http.Request) error {
	if len(previous) > maxRedirects {
		return fmt.Errorf("more than %d redirects", maxRedirects)
	}
	request.Header.Del("Referer")
	if GetOrigin(request.URL) != GetOrigin(previous[0].URL) {
		request.Header.Del("Authorization")
		request.Header.Del("X-Amz-Security-Token")
	}
	return nil
}

// RequireSameOrigin is a CheckRedirect function for a trusted server. It
// refuses a redirect to another scheme, host or port.
func RequireSameOrigin(request *http.Request, previous []*http.Request) error {
	if origin := GetOrigin(request.URL); origin != GetOrigin(previous[0].URL) {
		return fmt.Errorf("refused a redirect to the other origin %.200q; configure that URL if it is trusted", origin)
	}
	return ConfineCredentials(request, previous)
}

// GetOrigin returns the scheme, host and port of address.
func GetOrigin(address *url.URL) string { return address.Scheme + "://" + address.Host }
