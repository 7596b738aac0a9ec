package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"reflect"
	"time"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/wire/protocol"
)

// administer applies request, and returns once the catalog and a majority of the stores have the change.
// A drain needs no such majority, since it is how an operator restores one.
func (l *leader) administer(ctx context.Context, request *protocol.AdminRequest) (*protocol.Empty, error) {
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
	for l.wakeStep.Notify(); !l.isChangeDurable(); {
		if !wait.Sleep(ctx, tickInterval/5) || l.ctx.Err() != nil {
			return nil, errNotLeader
		}
	}
	return &protocol.Empty{}, nil
}

func (l *leader) applyRequest(request *protocol.AdminRequest) (err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch name := request.DrainStore; {
	case name != "" && l.stores.sessions[name] == nil && time.Since(l.startTime) < peerSilenceTimeout:
		// The caller tries again. A running store must not be taken for a gone one.
		return fmt.Errorf("store %s may not have found this leader yet", name)
	case name != "":
		err = l.machine.Drain(name, l.nodeSettings.Replicas, l.stores.checkWritable(l.nodeSettings.Replicas, name))
	case request.CancelDrain != "":
		err = l.machine.CancelDrain(request.CancelDrain)
	case request.ChangeSettings != nil && l.options.ReplacesSettings:
		err = fmt.Errorf("%s takes these settings from its flags; restart it, or the sync command, with the new ones", l.options.Name)
	default:
		record := l.machine.GetState().Record
		var settings protocol.NodeSettings
		settings, err = changeSettings(record.Settings, request, len(record.Members)-len(record.Draining))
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

func (l *leader) isChangeDurable() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	expected, saved := l.machine.GetState(), l.writer.saved.State
	expected.Record.Watermark = saved.Record.Watermark
	return reflect.DeepEqual(expected, saved) && (l.machine.IsCommitted() || !l.machine.IsRecovered() || !l.machine.HasConnectedMajority())
}
