// Package storehttp has what the handlers of a store's internal port share: the replies that package storeclient expects.
package storehttp

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/storeclient"
	"ledgersync/internal/wire/transport"
)

// Handler serves one route. It leaves the reply to an error to Register.
type Handler func(http.ResponseWriter, *http.Request) error

// errResponseStarted marks the error of a handler that has sent a part of its body.
var errResponseStarted = errors.New("the response has started")

// Register adds handlers, by pattern, to mux. Their errors reach the client as those of package storeclient.
func Register(mux *http.ServeMux, handlers map[string]Handler) {
	for pattern, handle := range handlers {
		mux.HandleFunc(pattern, func(response http.ResponseWriter, request *http.Request) {
			err := handle(response, request)
			if errors.Is(err, errResponseStarted) {
				panic(http.ErrAbortHandler)
			}
			if err != nil {
				storeclient.WriteError(response, err)
			}
		})
	}
}

// ParseSequence parses a ledger sequence. Its error matches storeclient.ErrNotFound.
func ParseSequence(text string) (chain.Sequence, error) {
	value, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, fmt.Errorf("%w: %.20q is not a ledger sequence", storeclient.ErrNotFound, text)
	}
	return chain.Sequence(value), nil
}

// WriteValue responds with value as text.
func WriteValue(response http.ResponseWriter, value any) {
	_, _ = fmt.Fprint(response, value) // fails only if the client is gone
}

// StartKeepAlive is transport.StartKeepAlive for work that ends by itself if it stalls.
func StartKeepAlive(response http.ResponseWriter) *transport.KeepAlive {
	return transport.StartKeepAlive(response, func() bool { return true })
}

// Body is the body of a download that may fail after it has begun.
type Body struct {
	output    io.Writer
	isStarted bool
	keepAlive *transport.KeepAlive
}

// NewBody returns the body of response. keepAlive, if not nil, runs until the first write.
func NewBody(response http.ResponseWriter, request *http.Request, keepAlive *transport.KeepAlive) *Body {
	return &Body{output: transport.NewDownloadResponse(response, request), keepAlive: keepAlive}
}

func (b *Body) Write(data []byte) (int, error) {
	if b.keepAlive != nil {
		b.keepAlive.Stop()
	}
	b.isStarted = true
	return b.output.Write(data)
}

// Finish returns what the Handler returns for err: an error that aborts the response if that has begun.
func (b *Body) Finish(err error) error {
	if err != nil && b.isStarted {
		return errors.Join(errResponseStarted, err)
	}
	return err
}

// FileFunc calls start with the size of a file, and then writes the file to output.
type FileFunc func(output io.Writer, start func(sizeBytes int64)) error

// SendFile responds with the file of write. name describes it in an error.
func SendFile(response http.ResponseWriter, request *http.Request, name string, write FileFunc) error {
	output := NewBody(response, request, nil)
	err := write(output, func(sizeBytes int64) {
		output.isStarted = true
		response.Header().Set("Content-Length", strconv.FormatInt(sizeBytes, 10))
	})
	if err != nil {
		err = fmt.Errorf("%s is %w: %w", name, storeclient.ErrNotFound, err)
	}
	return output.Finish(err)
}
