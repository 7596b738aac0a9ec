package runner

import (
	"context"
	"strings"
	"time"

	"ledgersync/internal/command/cluster"
)

// drainTimeout bounds one attempt of a drain, during which no fault ends.
const drainTimeout = 500 * time.Millisecond

// drainLostStores does what an operator must when a cold start waits for a store that never returns. cause is why status is withheld.
func (i *injector) drainLostStores(ctx context.Context, cause string) {
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	for _, store := range i.cluster.ListProcesses(cluster.RoleStore) {
		fault := i.affected[store]
		isAwaited := strings.HasPrefix(cause, "waiting for stores:") && strings.Contains(cause, store.Name)
		if isAwaited && fault != nil && fault.DurationMilliseconds == nil && fault.File == "" && i.cluster.DrainStore(ctx, store.Name) == nil {
			i.printf("drained %s, for which a cold start waited", store.Name)
		}
	}
}
