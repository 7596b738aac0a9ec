package transport

import (
	"context"
	"net/http"

	"connectrpc.com/connect"
)

// RunStream opens one stream to a procedure that HandleSession registered at address, and calls run.
// The stream ends when run returns or ctx ends, and a pending Send or Receive then fails.
func RunStream[Outgoing, Incoming any](
	ctx context.Context, client *http.Client, address, procedure string, run func(Stream[Outgoing, Incoming]) error,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream := connect.NewClient[Outgoing, Incoming](client, "https://"+address+procedure, clientOptions...).CallBidiStream(ctx)
	// HTTP/2 observes ctx only between reads of the request body, so the body is closed too.
	context.AfterFunc(ctx, func() { _ = stream.CloseRequest() })
	return decodeError(run(stream))
}
