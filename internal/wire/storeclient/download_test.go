package storeclient_test

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil/bubble"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
	"ledgersync/internal/wire/transport"
)

func newCredentials(t *bubble.T) *transport.Credentials {
	credentials, err := transport.DeriveCredentials(transport.GenerateSecret())
	require.NoError(t, err)
	return credentials.WithDialer(t.Dial)
}

func TestInterruptedDownload(t *testing.T) {
	expected := bytes.Repeat([]byte("0123456789"), 100_000)
	for name, testCase := range map[string]struct {
		secondTag           string
		stalls, isResumable bool
	}{
		"reset":        {secondTag: `"first"`, isResumable: true},
		"changed file": {secondTag: `"second"`},
		"stall":        {stalls: true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Run(t, func(t *bubble.T) {
				credentials, listener := newCredentials(t), t.Listen()
				handler := http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
					if request.Header.Get("Range") != "" {
						response.Header().Set("ETag", testCase.secondTag)
						http.ServeContent(response, request, "", time.Time{}, bytes.NewReader(expected))
						return
					}
					response.Header().Set("ETag", `"first"`)
					response.Header().Set("Content-Length", strconv.Itoa(len(expected)))
					if _, _ = response.Write(expected[:len(expected)*9/10]); testCase.stalls {
						<-request.Context().Done()
					}
					panic(http.ErrAbortHandler)
				})
				go func() { _ = transport.Serve(t.Context(), listener, credentials, handler) }()
				client := storeclient.New(credentials)
				defer client.Close()
				var actual []byte
				stores := []protocol.StoreInfo{{Member: protocol.Member{Address: listener.Addr().String()}, Connected: true}}
				err := client.FetchBucket(
					t.Context(),
					storeclient.ListBucketRoutes(stores, 0),
					chain.Hash{1},
					storeclient.ScopeNode,
					func(content io.Reader) (err error) {
						actual, err = io.ReadAll(content)
						return err
					},
				)
				if (err == nil) != testCase.isResumable || bytes.Equal(actual, expected) != testCase.isResumable ||
					errors.Is(err, storeclient.ErrStalled) != testCase.stalls {
					t.Fatalf("read %d of %d bytes, error %v", len(actual), len(expected), err)
				}
			})
		})
	}
}

// slowListener sends 100 bytes at a time, so that a TLS record of 16 KiB takes over 3 s.
type slowListener struct{ net.Listener }

type slowConnection struct{ net.Conn }

func (l slowListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return slowConnection{connection}, err
}

func (c slowConnection) Write(data []byte) (int, error) {
	if len(data) < 16<<10 { // the handshake
		return c.Conn.Write(data)
	}
	for packet := range slices.Chunk(data, 100) {
		if _, err := c.Conn.Write(packet); err != nil {
			return 0, err
		}
		time.Sleep(20 * time.Millisecond)
	}
	return len(data), nil
}

func TestPartOfATLSRecordIsProgress(t *testing.T) {
	t.Parallel()
	bubble.Run(t, func(t *bubble.T) {
		credentials, listener := newCredentials(t), t.Listen()
		handler := http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) { _, _ = response.Write(make([]byte, 24<<10)) })
		go func() { _ = transport.Serve(t.Context(), slowListener{listener}, credentials, handler) }()
		client := storeclient.New(credentials)
		defer client.Close()
		require.NoError(
			t,
			client.FetchSegment(t.Context(), listener.Addr().String(), chain.Range{First: 1, Last: 63}, func(content io.Reader, _ int64) error {
				_, err := io.Copy(io.Discard, content)
				return err
			}),
		)
	})
}
