package transport

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"connectrpc.com/connect"

	"ledgersync/internal/wire/protocol"
)

// maxMessageBytes fits the largest ledger, also in the base64 of a relayed reply.
const maxMessageBytes = 1 << 30

var (
	handlerOptions = []connect.HandlerOption{
		connect.WithCodec(Codec{}), connect.WithReadMaxBytes(maxMessageBytes), connect.WithCompression("gzip", nil, nil),
	}
	clientOptions = []connect.ClientOption{
		connect.WithCodec(Codec{}), connect.WithReadMaxBytes(maxMessageBytes), connect.WithAcceptCompression("gzip", nil, nil),
	}
)

// RefusedError is an error that a retry cannot fix. A handler returns it, and
// the caller receives it with the same fields.
type RefusedError struct {
	Reason string
	// Halt is set if the leader withholds its watermark, and is halted.
	Halt *protocol.HaltSummary
}

// haltHeader holds the JSON of RefusedError.Halt.
const haltHeader = "Ledgersync-Halt"

func (e *RefusedError) Error() string { return e.Reason }

func isRefused(err error) bool {
	_, isRefusal := errors.AsType[*RefusedError](err)
	return isRefusal
}

func encodeError(err error) error {
	if err == nil {
		return nil
	}
	refusal, isRefusal := errors.AsType[*RefusedError](err)
	if !isRefusal {
		return connect.NewError(connect.CodeUnavailable, err)
	}
	encoded := connect.NewError(connect.CodeFailedPrecondition, err)
	if refusal.Halt != nil {
		halt, _ := json.Marshal(refusal.Halt) // Its fields cannot fail.
		encoded.Meta().Set(haltHeader, string(halt))
	}
	return encoded
}

var errOtherSecret = errors.New("the peer has another cluster secret; copy the same secret file to every machine")

func decodeError(err error) error {
	if remote, ok := errors.AsType[*connect.Error](err); ok && remote.Code() == connect.CodeFailedPrecondition {
		refusal := &RefusedError{Reason: remote.Message()}
		_ = json.Unmarshal([]byte(remote.Meta().Get(haltHeader)), &refusal.Halt) // Most refusals lack the header.
		return refusal
	}
	if connect.CodeOf(err) == connect.CodePermissionDenied {
		return &RefusedError{Reason: "a worker's secret does not permit this call; give the cluster secret"}
	}
	if _, isForeign := errors.AsType[*tls.CertificateVerificationError](err); isForeign {
		return fmt.Errorf("%w: %w", errOtherSecret, err)
	}
	return err
}

// HandleCall registers handler for a unary procedure.
func HandleCall[Request, Reply any](mux *http.ServeMux, procedure string, handler func(context.Context, *Request) (*Reply, error)) {
	mux.Handle(procedure, connect.NewUnaryHandlerSimple(procedure, func(ctx context.Context, request *Request) (*Reply, error) {
		reply, err := handler(ctx, request)
		return reply, encodeError(err)
	}, handlerOptions...))
}

// Call makes one attempt at a unary procedure of the process at address (host:port).
func Call[Request, Reply any](ctx context.Context, client *http.Client, address, procedure string, request *Request) (*Reply, error) {
	caller := connect.NewClient[Request, Reply](client, "https://"+address+procedure, clientOptions...)
	reply, err := caller.CallUnary(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, decodeError(err)
	}
	return reply.Msg, nil
}
