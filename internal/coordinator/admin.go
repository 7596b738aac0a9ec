package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"reflect"
	"time"

	"ledgersync/internal/coordinator/recovery"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/wire/protocol"
)

// commitTimeout is shorter than the timeout of a command, which would not name the cause.
const commitTimeout = 8 * time.Second

// administer applies request, and returns once the catalog and a majority of the stores have the change.
// Its reply states if they lack it after commitTimeout, or at once for a drain, by which an operator restores that majority.
func (l *leader) administer(ctx context.Context, request *protocol.AdminRequest) (*protocol.AdminReply, error) {
	isMembershipChange := request.DrainStore != "" || request.CancelDrain != ""
	err := l.term.Confirm(ctx)
	if err == nil && !isMembershipChange {
		err = l.awaitLinearizable(ctx)
	}
	if err == nil {
		err = l.applyRequest(request)
	}
	if err != nil {
		return nil, err
	}
	for l.wakeStep.Notify(); wait.Sleep(ctx, tickInterval/5) && l.ctx.Err() == nil; {
		if reply := l.buildAdminReply(request.DrainStore, isMembershipChange); reply != nil {
			return reply, nil
		}
	}
	return nil, errNotLeader
}

func (l *leader) applyRequest(request *protocol.AdminRequest) (err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	name := request.DrainStore
	isDrained := l.machine.GetRole(name) == recovery.Drained
	switch {
	case name != "" && l.stores.sessions[name] == nil && (!isDrained || !l.machine.IsRecovered()) && time.Since(l.startTime) < peerSilenceTimeout:
		// The caller tries again. A running store must not be taken for a gone one.
		return fmt.Errorf("store %s may not have found this leader yet", name)
	case name != "":
		mayBeMember := l.stores.members[name] != nil || !l.machine.IsRecovered() && !isDrained
		if mayBeMember && l.stores.getSession(name) == nil && !request.DiscardsLastCopies {
			err = l.stores.checkLastCopies(name)
		}
		if err == nil {
			err = l.machine.Drain(name, l.nodeSettings.Replicas, l.stores.checkWritable(l.nodeSettings.Replicas, name))
		}
	case request.CancelDrain != "":
		err = l.machine.CancelDrain(request.CancelDrain)
	case request.ChangeSettings != nil && l.options.ReplacesSettings:
		err = fmt.Errorf("%s takes these settings from its flags; restart it, or the sync command, with the new ones", l.options.Name)
	case !l.machine.HasConnectedMajority():
		err = fmt.Errorf("the change cannot be persisted while the leader is %s", l.stores.describeAbsence())
	default:
		record := l.machine.GetState().Record
		var settings protocol.NodeSettings
		settings, err = changeSettings(pruneRemovals(record.Settings, l.options.NetworkURLs), request, len(record.Members)-len(record.Draining))
		if cause := l.stores.checkWritable(settings.Replicas, ""); err == nil && cause != nil && settings.Replicas > l.nodeSettings.Replicas {
			err = fmt.Errorf("replicas=%d would stop the watermark: %w", settings.Replicas, cause)
		}
		if err = cmp.Or(err, checkMetaSourceRemains(l.identity.Engine, l.condition.state == protocol.StateHalted, &record.Settings, &settings)); err == nil {
			l.machine.SetSettings(settings)
			err = l.updateNodeSettings()
		}
	}
	if err != nil {
		return newRefusal("%v", err)
	}
	l.stores.updateRoles(time.Now())
	return nil
}

// buildAdminReply returns nil while the change is being persisted.
func (l *leader) buildAdminReply(drainedName string, isMembershipChange bool) *protocol.AdminReply {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	expected, saved := l.machine.GetState(), l.writer.saved.State
	expected.Record.Watermark = saved.Record.Watermark
	reply := &protocol.AdminReply{IsRemoved: drainedName != "" && l.stores.members[drainedName] == nil}
	switch {
	case !l.machine.IsRecovered() && !l.machine.GetAbsence().IsEmpty(), len(l.machine.ListReplacedCoordinators()) > 0:
		reply.Pending = l.stores.describeAbsence()
	case !l.machine.IsRecovered() || !reflect.DeepEqual(expected, saved):
		return nil
	case l.machine.IsCommitted():
	case isMembershipChange && !l.machine.HasConnectedMajority():
		reply.Pending = l.stores.describeAbsence()
	case time.Since(l.committedTime) > commitTimeout: // A command repeats its request sooner than that.
		reply.Pending = "waiting for a majority of the stores to write their record. Repair the disks that status names, or stop and drain their stores"
	default:
		return nil
	}
	return reply
}
