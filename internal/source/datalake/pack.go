package datalake

import (
	"context"

	"ledgersync/internal/stellar/ledgermeta"
)

type (
	packingKey    struct{}
	fetchLimitKey struct{}
)

// WithPacking returns a context with which GetMeta applies ledgermeta.Pack to each meta above maxPlainBytes, as soon as it is parsed.
// A checkpoint of large ledgers then waits for the engine in a fraction of the memory.
func WithPacking(ctx context.Context, maxPlainBytes int) context.Context {
	return context.WithValue(ctx, packingKey{}, maxPlainBytes)
}

// WithFetchLimit returns a context with which one call of GetMeta has at most fetchCount batches in flight, which bounds their buffers.
func WithFetchLimit(ctx context.Context, fetchCount int) context.Context {
	return context.WithValue(ctx, fetchLimitKey{}, fetchCount)
}

// compactRecord returns the form in which a batch that is read with ctx keeps record.
func compactRecord(ctx context.Context, record []byte) []byte {
	record = ledgermeta.Compact(record)
	if maxPlainBytes, isPacking := ctx.Value(packingKey{}).(int); isPacking && len(record) > maxPlainBytes {
		return ledgermeta.Pack(record)
	}
	return record
}

// exportRecord returns a record of a batch, which may be from the cache, in a form that the caller with ctx accepts.
func exportRecord(ctx context.Context, record []byte) ([]byte, error) {
	if ctx.Value(packingKey{}) != nil {
		return record, nil
	}
	return ledgermeta.Unpack(record)
}
