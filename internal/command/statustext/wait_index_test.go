package statustext

import (
	"context"
	"io"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/wire/protocol"
)

func TestWaitLastsUntilTheConnectedStoresHaveTheirIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		remainingCount := 3
		status, err := WaitUntilSynced(t.Context(), func(context.Context) (*protocol.Status, error) {
			remainingCount--
			stores := []protocol.StoreStatus{{Connected: true, UnindexedSegments: remainingCount}, {UnindexedSegments: 5}}
			return &protocol.Status{State: protocol.StateSynced, Stores: stores}, nil
		}, io.Discard)
		require.NoError(t, err)
		require.Zero(t, status.Stores[0].UnindexedSegments)
	})
}
