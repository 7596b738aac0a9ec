package datalake_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/engine"
	"ledgersync/internal/source/datalake"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
)

func TestOnlyTheCallerThatAsksForItGetsPackedMeta(t *testing.T) {
	t.Parallel()
	source := openSource(t, nil, writeLake(t, 128, nil))
	expected := getLedgers()[191:255]
	actual := slices.Clone(expected)
	require.NoError(t, source.GetMeta(datalake.WithPacking(t.Context(), 0), actual))
	var packedBytes, plainBytes int
	for index := range actual {
		unpacked, err := ledgermeta.Unpack(actual[index].Meta)
		if err != nil || !bytes.Equal(unpacked, expected[index].Meta) || ledgermeta.GetUnpackedBytes(actual[index].Meta) != len(unpacked) {
			t.Fatalf("ledger %d has other meta, or error %v", actual[index].Sequence, err)
		}
		packedBytes += len(actual[index].Meta)
		plainBytes += len(unpacked)
	}
	if packedBytes > plainBytes*2/3 {
		t.Errorf("expected at most two thirds of %d bytes, actual %d", plainBytes, packedBytes)
	}
	cached := &getLedgers()[150]
	require.NoError(t, source.FindMeta(t.Context(), engine.MetaRequest{Ledger: cached, Accept: func(ledger *chain.Ledger) error {
		if !bytes.Equal(ledger.Meta, cached.Meta) {
			t.Error("the engine got packed meta from the cache")
		}
		return nil
	}}))
}
