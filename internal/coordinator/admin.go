package coordinator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"ledgersync/internal/consensus"
	"ledgersync/internal/coordinator/nodesettings"
	"ledgersync/internal/coordinator/sourceuse"
	"ledgersync/internal/coordinator/storeset"
	"ledgersync/internal/wire/protocol"
)

// errSettingsChanged makes the caller try again.
var errSettingsChanged = errors.New("the settings have changed during the request")

// administer applies request, and returns once the change is committed.
func (l *leader) administer(ctx context.Context, request *protocol.AdminRequest) (*protocol.AdminReply, error) {
	// A change of the members needs no identity, and the absence of a store may be what delays that.
	ready := l.getReportable()
	if request.AddStore+request.DrainStore+request.CancelDrain != "" {
		ready = l.working
	}
	startTime := time.Now()
	if _, err := l.awaitState(ctx, ready); err != nil {
		return nil, err
	}
	// The read has measured the link to the voters, and a commit takes about two such round trips.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	overdue := time.AfterFunc(reportableWait+4*time.Since(startTime), func() {
		if err := l.checkVotersCanWrite(); err != nil {
			cancel(err)
		}
	})
	defer overdue.Stop()
	l.mutex.Lock()
	change, err := l.planChange(request)
	l.mutex.Unlock()
	if err != nil {
		return nil, err
	}
	record, err := l.callWithQuorum(ctx, func(ctx context.Context) (*protocol.Record, error) { return l.term.Update(ctx, change) })
	if err != nil {
		return nil, err
	}
	l.runStep() // The next status shows the change.
	if err := l.awaitStoreWrite(ctx); err != nil {
		return nil, err
	}
	return &protocol.AdminReply{IsRemoved: request.DrainStore != "" && !record.IsMember(request.DrainStore)}, nil
}

// listMembers serves protocol.ListMembersProcedure.
func (l *leader) listMembers(ctx context.Context, _ *protocol.Empty) (*protocol.MemberList, error) {
	if _, err := l.awaitState(ctx, l.working); err != nil {
		return nil, err
	}
	if err := l.awaitStoreWrite(ctx); err != nil {
		return nil, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return &protocol.MemberList{Stores: l.stores.ListStatus(), Coordinators: l.listCoordinators()}, nil
}

// checkVotersCanWrite returns a refusal that names the voters whose disks delay a commit, if there are any.
func (l *leader) checkVotersCanWrite() error {
	status, _ := l.member.GetStatus()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var failing []string
	for _, voter := range status.Voters {
		name, isStore := strings.CutPrefix(voter, sourceuse.StorePrefix)
		hasProblem := slices.ContainsFunc(status.Problems, func(problem string) bool { return strings.HasPrefix(problem, voter+" ") })
		isFailingStore := isStore && l.stores.HasFailingDisk(name)
		if hasProblem || isFailingStore {
			failing = append(failing, voter)
		}
	}
	if 2*len(failing) < len(status.Voters) {
		return nil
	}
	return newRefusal("the change is not committed yet, since the disks of the voters %q fail; repair them, and repeat the command. "+
		"To replace the only store instead, start another under a new name, add that to store_names, and restart the coordinator", failing)
}

// planChange returns a refusal, or an error after which the caller tries again.
func (l *leader) planChange(request *protocol.AdminRequest) (storeset.RecordChange, error) {
	switch {
	case request.AddStore != "":
		return storeset.PlanAddition(request.AddStore), nil
	case request.DrainStore != "":
		return l.stores.PlanDrain(request.DrainStore, l.nodeSettings.Replicas, request.DiscardsLastCopies)
	case request.CancelDrain != "":
		return l.stores.PlanCancellation(request.CancelDrain)
	}
	settings, err := l.planSettings(request)
	if err != nil {
		return nil, newRefusal("%v", err)
	}
	return func(record *protocol.Record) error {
		// A drain may have been committed since the settings were planned.
		activeCount := nodesettings.CountActiveStores(record)
		if settings.Replicas > max(activeCount, record.Settings.Replicas) {
			return newRefusal("replicas=%d would stop the watermark: %d stores are active", settings.Replicas, activeCount)
		}
		nodesettings.Replace(record, settings)
		if !nodesettings.HaveEqualValues(record.Settings, settings) {
			return errSettingsChanged
		}
		if nodesettings.SetsNetwork(request) {
			record.NetworkGeneration = record.RecoveryGeneration
		}
		return nil
	}, nil
}

// planSettings returns the record's settings after the change of request.
func (l *leader) planSettings(request *protocol.AdminRequest) (protocol.NodeSettings, error) {
	previous := l.record.Settings
	changesValues := request.ChangeSettings != nil || request.ApplySettings != nil
	if changesValues && l.options.isRunBySync() {
		return previous, fmt.Errorf("%s takes these settings from its flags; restart it, or the sync command, with the new ones", l.options.Name)
	}
	settings, err := nodesettings.Change(previous, l.options.getSettings(), request, nodesettings.CountActiveStores(l.record))
	if err != nil {
		return previous, err
	}
	if settings.Replicas > l.nodeSettings.Replicas {
		if err := l.stores.CheckWritable(settings.Replicas, ""); err != nil {
			return previous, fmt.Errorf("replicas=%d would stop the watermark: %w", settings.Replicas, err)
		}
	}
	return settings, nodesettings.CheckMetaSourceRemains(l.identity.Engine, l.condition.State == protocol.StateHalted, &previous, &settings)
}

// seedSettings commits the configuration as the settings of a new node, or of one whose settings precede
// Options.MinSettingsRevision. A node without an identity counts as new until a command changes
// its settings, so that a correction of the configuration can end a failed first start.
func (s *server) seedSettings(ctx context.Context, term *consensus.Term, record *protocol.Record) error {
	stored := record.Settings
	hasFailedFirstStart := stored.Revision == 1 && record.Identity == protocol.Identity{}
	isNew := stored.Revision == 0 || hasFailedFirstStart
	if !isNew && stored.Revision >= s.options.MinSettingsRevision {
		for _, difference := range nodesettings.ListDifferences(&stored, s.options.getConfiguration()) {
			slog.Warn("the node keeps its settings until 'ledgersync settings apply'", "difference", difference)
		}
		return nil
	}
	seeded := nodesettings.Seed(record, s.options.getConfiguration())
	if err := nodesettings.CheckSize(&seeded, &stored); err != nil {
		return &FlagError{newRefusal("with the configured sources, %v; configure fewer or shorter URLs", err)}
	}
	_, err := term.Update(ctx, func(record *protocol.Record) error {
		if record.Settings.Revision == stored.Revision {
			record.Settings = seeded
		}
		return nil
	})
	return err
}
