package storeclient_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strconv"
	"testing"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
	"ledgersync/internal/wire/transport"
)

func TestInterruptedDownload(t *testing.T) {
	expected := bytes.Repeat([]byte("0123456789"), 100_000)
	credentials, err := transport.DeriveCredentials(transport.GenerateSecret())
	segmenttest.RequireNoError(t, err)
	for name, testCase := range map[string]struct {
		secondTag           string
		stalls, isResumable bool
	}{
		"reset":        {secondTag: `"first"`, isResumable: true},
		"changed file": {secondTag: `"second"`},
		"stall":        {stalls: true},
	} {
		t.Run(name, func(t *testing.T) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			segmenttest.RequireNoError(t, err)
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
			if client.StallTimeout = time.Minute; testCase.stalls {
				client.StallTimeout = 200 * time.Millisecond
			}
			var actual []byte
			stores := []protocol.StoreInfo{{Member: protocol.Member{Address: listener.Addr().String()}, Connected: true}}
			err = client.FetchBucket(context.Background(), storeclient.ListBucketRoutes(stores, 0), chain.Hash{1}, storeclient.ScopeNode, func(content io.Reader) (err error) {
				actual, err = io.ReadAll(content)
				return err
			})
			if (err == nil) != testCase.isResumable || bytes.Equal(actual, expected) != testCase.isResumable || errors.Is(err, storeclient.ErrStalled) != testCase.stalls {
				t.Fatalf("read %d of %d bytes, error %v", len(actual), len(expected), err)
			}
		})
	}
}
