package localsync

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/wire/protocol"
)

func TestRunWithoutTheFlagKeepsTheReplicas(t *testing.T) {
	for name, test := range map[string]struct {
		previous                            cluster.Layout
		recordedCount, storeCount, expected int
	}{
		"lost layout":          {cluster.Layout{Stores: 3}, 3, 3, 3},
		"lost directories too": {cluster.Layout{Stores: 1}, 3, 3, 3},
		"uncommitted raise":    {cluster.Layout{Stores: 3, Replicas: 3}, 2, 3, 3},
		"uncommitted lowering": {cluster.Layout{Stores: 3, Replicas: 1}, 2, 3, 2},
		"a second store":       {cluster.Layout{Stores: 1, Replicas: 1}, 1, 2, 2},
		"a third store":        {cluster.Layout{Stores: 2, Replicas: 1}, 1, 3, 1},
	} {
		record := &protocol.Record{Settings: protocol.NodeSettings{Replicas: test.recordedCount}}
		actual, err := getKeptReplicas(test.storeCount, test.previous, record)
		require.NoError(t, err, name)
		require.Equal(t, test.expected, actual, name)
	}
	_, err := getKeptReplicas(3, cluster.Layout{Stores: 3}, &protocol.Record{Identity: protocol.Identity{Engine: "replay"}})
	require.ErrorContains(t, err, "give --replicas")
}
