// Package activity reports the progress of an operation to its caller through
// the context, so that the caller can tell a slow operation from a stalled one.
package activity

import "context"

type observerKey struct{}

// WithObserver returns a context whose progress calls observe, in place of the
// observer of ctx. observe must not block, and must be safe for concurrent use.
func WithObserver(ctx context.Context, observe func()) context.Context {
	return context.WithValue(ctx, observerKey{}, observe)
}

// GetObserver returns the observer of ctx, or a function without effect.
func GetObserver(ctx context.Context) func() {
	if observe, isSet := ctx.Value(observerKey{}).(func()); isSet {
		return observe
	}
	return func() {}
}

// Note reports progress: bytes have moved or a unit of work is complete. A wait or a retry is not progress.
func Note(ctx context.Context) { GetObserver(ctx)() }
