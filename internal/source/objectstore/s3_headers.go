package objectstore

import (
	"context"
	"errors"
	"maps"
	"net/http"

	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// extraHeaderKey is the context key of the http.Header of SendRequest.
type extraHeaderKey struct{}

// newRequestEditor returns a middleware that calls edit for each attempt.
func newRequestEditor(name string, edit func(context.Context, *smithyhttp.Request) error) middleware.FinalizeMiddleware {
	return middleware.FinalizeMiddlewareFunc(name, func(
		ctx context.Context, input middleware.FinalizeInput, next middleware.FinalizeHandler,
	) (middleware.FinalizeOutput, middleware.Metadata, error) {
		if err := edit(ctx, input.Request.(*smithyhttp.Request)); err != nil {
			return middleware.FinalizeOutput{}, middleware.Metadata{}, err
		}
		return next.HandleFinalize(ctx, input)
	})
}

// adaptRequests makes the SDK's requests acceptable to other servers than AWS. session is nil unless the URL is a gs URL.
func adaptRequests(stack *middleware.Stack, session *googleSession) error {
	_, _ = stack.Finalize.Remove("DisableAcceptEncodingGzip") // It fails for an operation that lacks the step.
	// The SDK adds x-id for its own logs, and Google refuses it.
	removeOperationName := newRequestEditor("RemoveOperationName", func(_ context.Context, request *smithyhttp.Request) error {
		if query := request.URL.Query(); query.Has("x-id") {
			query.Del("x-id")
			request.URL.RawQuery = query.Encode()
		}
		return nil
	})
	// These headers follow the signature, because proxies and Google's front end rewrite Accept-Encoding.
	addHeaders := newRequestEditor("AddHeaders", func(ctx context.Context, request *smithyhttp.Request) error {
		request.Header.Set("Accept-Encoding", "identity")
		extra, _ := ctx.Value(extraHeaderKey{}).(http.Header)
		maps.Copy(request.Header, extra)
		if session == nil {
			return nil
		}
		return session.convertHeader(request.Header)
	})
	return errors.Join(stack.Finalize.Add(removeOperationName, middleware.Before), stack.Finalize.Add(addHeaders, middleware.After))
}
