package coordinator

import (
	"slices"
	"time"

	"ledgersync/internal/coordinator/nodesettings"
	"ledgersync/internal/coordinator/problemlog"
	"ledgersync/internal/wire/protocol"
)

// listProblems returns the errors whose cause remains, and the recent ones whose cause is gone.
func (l *leader) listProblems(now time.Time, mirrors []protocol.MirrorConfig) (present, resolved []protocol.Problem) {
	present = l.updateDerivedProblems(now, mirrors)
	logged, resolved := l.problems.List(now)
	present = append(slices.Clip(present), logged...)
	return present[:min(len(present), 4*problemlog.MaxEntries)], resolved
}

// updateDerivedProblems returns the errors that follow from the leader's present state, and records those that have ended.
func (l *leader) updateDerivedProblems(now time.Time, mirrors []protocol.MirrorConfig) (present []protocol.Problem) {
	present = append([]protocol.Problem{}, l.condition.ListProblems()...)
	add := func(party protocol.Party, since time.Time, message string) {
		present = append(present, protocol.Problem{Party: party, Message: message, Time: since})
	}
	needsMirrors := l.condition.HasWork || len(l.condition.DueBlocks) > 0
	if outage := l.findMirrorOutage(now, mirrors); outage != nil && needsMirrors {
		present = append(present, *outage)
	}
	if failure := l.identityFailure; failure.Err != nil && failure.Block == nil {
		add(failure.Party, failure.Since, failure.Err.Error())
	}
	if err := l.survey.PredictHalt(l.reported.Ledger); err != nil && len(l.nodeSettings.MetaSources) == 0 {
		add(protocol.PartyReplay, l.startTime, err.Error())
	}
	present = append(present, l.tip.ListProblems()...)
	if l.network != nil && l.tip.Err == nil {
		for _, failure := range l.network.Client.ListFailures(now) {
			add(protocol.PartyTrust, failure.Since, failure.Err.Error())
		}
	}
	for _, message := range nodesettings.ListIgnoredKeys(&l.nodeSettings, l.options.getConfiguration()) {
		add(protocol.PartyCluster, l.startTime, message)
	}
	present = slices.Concat(present, l.absences.ListProblems(now), l.stores.ListProblems(l.nodeSettings.Replicas), l.workers.ListProblems())
	present = append(present, l.replicas.ListProblems()...)
	l.problems.SetDerived(now, present)
	return present
}

// updateAbsences records which processes the node lacks, and which the consensus cannot use. The stores' set reports its own.
func (l *leader) updateAbsences(now time.Time) {
	var messages []string
	needsWorker := l.network != nil || l.condition.State != protocol.StateSynced
	if needsWorker && l.workers.CountConnected() == 0 {
		messages = append(messages, "no worker is connected, so the node gains no ledger; start one")
	}
	for _, coordinator := range l.listCoordinators() {
		if !coordinator.Connected {
			messages = append(messages, "coordinator "+coordinator.Name+" does not answer; restart it before another fails")
		}
	}
	status, _ := l.member.GetStatus()
	l.replicas.SetVoters(now, status.Voters)
	messages = append(messages, status.Problems...)
	l.absences = l.absences.Update(now, messages)
}

// findMirrorOutage is sourceuse.Meter.FindOutage, unless the only mirrors are the clone sources, whose failures have their own errors.
func (l *leader) findMirrorOutage(now time.Time, mirrors []protocol.MirrorConfig) *protocol.Problem {
	outage := l.sourceUse.FindOutage(now, mirrors)
	if outage != nil && !slices.ContainsFunc(mirrors, func(config protocol.MirrorConfig) bool { return !config.IsCloneSource }) {
		if l.clone.isActive {
			return nil
		}
		outage.Party = protocol.PartyCloneSource
		outage.Message = "no clone source supplies the next ledgers, and there is no --mirror to replay them from. The sync resumes by itself"
	}
	return outage
}
