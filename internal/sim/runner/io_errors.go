package runner

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/wire/nodeclient"
)

// expectBlameForIOErrors notes what status must say about target, whose writes, reads or chunks have begun to fail.
func (f *plannedFault) expectBlameForIOErrors(target *Process) {
	if f.Role == scenario.RoleStore && f.Action == scenario.ActionFailWrites && !isInitialized(target) {
		f.uninitializedStores = append(f.uninitializedStores, target)
	}
	if f.Role == scenario.RoleWorker { // It may finish a small chain without another write or chunk.
		f.workersWithoutWrites = append(f.workersWithoutWrites, target)
	} else {
		f.unblamedNames = append(f.unblamedNames, target.Name)
	}
}

// expectBlameForFailedWrites moves each worker whose engine has failed a write to f.unblamedNames.
func (f *plannedFault) expectBlameForFailedWrites() {
	f.workersWithoutWrites = slices.DeleteFunc(f.workersWithoutWrites, func(worker *Process) bool {
		_, err := os.Stat(filepath.Join(worker.Directory, failedWriteFileName))
		if err == nil {
			f.unblamedNames = append(f.unblamedNames, worker.Name)
		}
		return err == nil
	})
}

func isIdentityAbsent(member *Process) bool {
	return isFileAbsent(member.GetFS(), filepath.Join(member.Directory, stateFileNames[scenario.FileIdentity]))
}

// isInitialized reports whether store has ever opened its segments, which it needs to serve. The identity file
// does not show that: a new store writes it for its first vote, and again once the node's chain is committed.
func isInitialized(store *Process) bool {
	_, err := store.GetFS().List(filepath.Join(store.Directory, "segments"))
	return !errors.Is(err, fs.ErrNotExist)
}

// hasPreventedInitialization reports whether store was uninitialized when its writes began to fail, and still is.
func (f *plannedFault) hasPreventedInitialization(store *Process) bool {
	return slices.Contains(f.uninitializedStores, store) && !isInitialized(store)
}

// initializeUnwritableStores ends each scenario.ActionFailWrites that has kept a new store from opening its segments. Such a
// store has never served, and verify needs every store. It returns an error unless the store then serves within the stall timeout.
func (r *run) initializeUnwritableStores(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.StallTimeout)
	defer cancel()
	for _, store := range selectRole(r.cluster, cluster.RoleStore) {
		fault := r.injector.affected[store]
		if fault == nil || !fault.hasPreventedInitialization(store) {
			continue
		}
		fault.stopEffects()
		client, err := nodeclient.New("http://"+store.QueryAddress, "")
		if err != nil {
			return err
		}
		client.RetryTimeout = r.StallTimeout
		if _, err := client.GetHeader(ctx, 1); err != nil {
			return fmt.Errorf("%s does not serve ledger 1 after its write errors have ended: %w", store.Name, err)
		}
		fmt.Fprintf(r.Diagnostics, "Ended the write errors of %s, which was uninitialized, for verify.\n", store.Name)
	}
	return nil
}
