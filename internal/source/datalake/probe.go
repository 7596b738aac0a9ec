package datalake

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"ledgersync/internal/source/mirror"
	"ledgersync/internal/wire/protocol"
)

// Probe returns what kind of source config is, or why it is unusable. It
// retries transient failures for timeout. passphrase, unless it is empty, is that of the chain.
func Probe(ctx context.Context, config protocol.MirrorConfig, passphrase string, timeout time.Duration) (description string, err error) {
	pool, err := mirror.NewPool(mirror.Config{Mirrors: []protocol.MirrorConfig{config}, TransientTimeout: timeout})
	if err != nil {
		return "", err
	}
	defer pool.Close()
	m := &member{config: config}
	err = pool.FetchObject(ctx, mirror.ObjectRequest{
		Includes: func(string) bool { return true },
		IsDue:    func(string) bool { return false },
		Locate: func(ctx context.Context, endpoint mirror.Endpoint) (string, []byte, error) {
			found, err := m.discoverLayout(ctx, endpoint, passphrase)
			if found.close(); err != nil {
				return "", nil, err
			}
			if found.endpoint != nil {
				return "", []byte("a Stellar RPC endpoint"), nil
			}
			return "", fmt.Appendf(nil, "a SEP-54 data lake with ledgersPerBatch %d", found.lake.LedgersPerBatch), nil
		},
		Verify: func(_, _ string, content io.Reader) error {
			text, err := io.ReadAll(content)
			description = string(text)
			return err
		},
	})
	if failure, isFailure := errors.AsType[*mirror.NoGoodCopyError](err); isFailure {
		err = errors.New(failure.Failure.Answers[0].Reason)
	}
	return description, err
}
