package worker

import "context"

// raceCalls returns the result of call, or that of rival if that succeeds sooner. It cancels the other.
func raceCalls[T any](ctx context.Context, w *worker, call, rival func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	rivalResults := make(chan T, 1)
	w.leaseGroup.Go(func() {
		if result, err := rival(ctx); err == nil {
			rivalResults <- result
			cancel()
		}
	})
	result, err := call(ctx)
	select {
	case result := <-rivalResults:
		return result, nil
	default:
		return result, err
	}
}
