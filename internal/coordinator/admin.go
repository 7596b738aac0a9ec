package coordinator

import (
	"context"
	"reflect"
	"slices"
	"time"

	"ledgersync/internal/wire/protocol"
)

// administer applies request and returns once the catalog has the change.
func (l *leader) administer(ctx context.Context, request *protocol.AdminRequest) (*protocol.Empty, error) {
	if err := l.awaitLinearizable(ctx); err != nil {
		return nil, err
	}
	l.mutex.Lock()
	var err error
	switch {
	case request.SetMirror != nil:
		err = l.setMirror(*request.SetMirror)
	case request.RemoveMirror != "":
		err = l.removeMirror(request.RemoveMirror)
	default:
		err = l.drainStore(request.DrainStore)
	}
	l.mutex.Unlock()
	if err != nil {
		return nil, err
	}
	l.wakeStep.Notify()
	for !l.areSettingsSaved() {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-l.ctx.Done():
			return nil, errNotLeader
		case <-time.After(tickInterval / 5):
		}
	}
	return &protocol.Empty{}, nil
}

func (l *leader) areSettingsSaved() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	expected := l.metadata
	expected.Record = l.saved.Record
	return reflect.DeepEqual(expected, l.saved)
}

func (l *leader) drainStore(name string) error {
	store := l.stores[name]
	if store == nil {
		if slices.Contains(l.metadata.Drained, name) {
			return nil
		}
		return newRefusal("store %q is not a member; the members are %v", name, l.listMembers())
	}
	draining := addName(l.metadata.Draining, name)
	if remaining := len(l.stores) - len(draining); remaining < l.options.Replicas {
		return newRefusal("draining store %s would leave %d stores for %d replicas; add a store first", name, remaining, l.options.Replicas)
	}
	l.metadata.Draining = draining
	l.table.SetUsage(store.Store, true, store.DiskFull)
	return nil
}
