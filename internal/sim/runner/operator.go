package runner

import (
	"context"
	"regexp"
	"slices"
	"strings"
	"time"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/sim/checker"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/wire/protocol"
)

const (
	// commandTimeout bounds one attempt of an operator's command, during which no fault ends.
	commandTimeout = 500 * time.Millisecond
	// rejoinDuration is how long a member may take to vote again after status lists it as connected.
	rejoinDuration = 3 * time.Second
)

// voterOutage lasts from the kill or the permanent loss of a voter until it votes again or another member has its vote.
type voterOutage struct {
	isRestart   bool
	startedAt   time.Time
	connectedAt time.Time // zero until status lists the member as connected after the fault
}

func isVoter(status *protocol.Status, member *Process) bool {
	return slices.Contains(status.Voters, member.Role+" "+member.Name)
}

// recordOutages starts an outage for each voter that fault takes away. If its status may be old, any member may be a voter.
func (i *injector) recordOutages(fault *plannedFault) {
	i.voterCount = len(fault.before.Voters)
	for _, target := range fault.targets {
		mayVote := isVoter(fault.before, target) || fault.previous != nil
		// A voter that is paused or cut off for a while returns with its vote.
		losesVote := fault.IsKilling() || fault.DurationMilliseconds == nil && i.affected[target] == fault
		if target.Role != cluster.RoleWorker && mayVote && losesVote {
			i.outages[target] = voterOutage{startedAt: fault.firedAt, isRestart: fault.IsKilling() || i.outages[target].isRestart}
		}
	}
}

// endOutages removes the outages of the members that have no vote, or have been connected for rejoinDuration.
func (i *injector) endOutages(status *protocol.Status, now time.Time) {
	isConnected := map[string]bool{}
	for _, coordinator := range status.Coordinators {
		isConnected[coordinator.Name] = coordinator.Connected
	}
	for _, store := range status.Stores {
		isConnected[store.Name] = store.Connected
	}
	for member, outage := range i.outages {
		switch {
		// A member that has just failed can still be given a vote.
		case !isVoter(status, member) && now.Sub(outage.startedAt) >= rejoinDuration:
			delete(i.outages, member)
		case i.affected[member] != nil, !isConnected[member.Name]:
		case outage.connectedAt.IsZero():
			outage.connectedAt = now
			i.outages[member] = outage
		case now.Sub(outage.connectedAt) >= rejoinDuration:
			delete(i.outages, member)
		}
	}
}

// isColdStartAllowed reports whether docs/availability.md lets the present outages cause
// a cold start: they include a restart, and leave no majority of the voters.
func (i *injector) isColdStartAllowed() bool {
	for _, outage := range i.outages {
		if outage.isRestart {
			return 2*len(i.outages) >= i.voterCount
		}
	}
	return false
}

var memberNamePattern = regexp.MustCompile(`\b(store|coordinator)-\d+\b`)

// removeLostMembers does what an operator must when a cold start waits for a member that never returns. cause is why
// status is withheld. It removes nothing after other faults, so that a needless cold start stalls the run.
func (i *injector) removeLostMembers(ctx context.Context, cause string) {
	if !strings.Contains(cause, "member remove --lost") || !i.isColdStartAllowed() {
		return
	}
	absentNames := memberNamePattern.FindAllString(cause, -1)
	isUnsafe := strings.Contains(cause, "--unsafe")
	for member, fault := range i.affected {
		isLost := fault.DurationMilliseconds == nil && fault.IsDisconnecting()
		if isLost && slices.Contains(absentNames, member.Name) {
			i.declareLost(ctx, fault, member.Name, isUnsafe)
		}
	}
	for _, fault := range i.faults {
		for _, member := range fault.targets {
			if fault.Action == scenario.ActionReplaceHost && isUnsafe && slices.Contains(absentNames, member.Name) {
				i.declareLost(ctx, fault, member.Name, isUnsafe)
			}
		}
	}
}

func (i *injector) declareLost(ctx context.Context, fault *plannedFault, name string, isUnsafe bool) {
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	if i.cluster.RemoveLostMember(ctx, name, isUnsafe) == nil && !slices.Contains(fault.report.RemovedMembers, name) {
		fault.report.RemovedMembers = append(fault.report.RemovedMembers, name)
		i.printf("removed %s as lost, since a cold start waited for it", name)
	}
}

// checkConsent is called for each status after fault. No status may follow the replacement of a majority without a command.
func (i *injector) checkConsent(fault *plannedFault) {
	if fault.Action != scenario.ActionReplaceHost || len(fault.report.RemovedMembers) > 0 {
		return
	}
	voters := slices.DeleteFunc(slices.Clone(fault.targets), func(target *Process) bool { return !isVoter(fault.before, target) })
	if 2*len(voters) > len(fault.before.Voters) {
		i.report.addViolation(checker.ViolationWrongOutcome, "new hosts took the votes of %v without --unsafe", fault.report.Targets)
	}
}

// addStore requests the addition of the fault's store until status shows it, and again after old disks have undone it.
func (i *injector) addStore(ctx context.Context, fault *plannedFault, status *protocol.Status) {
	name := fault.targets[0].Name
	isMember := slices.ContainsFunc(status.Stores, func(store protocol.StoreStatus) bool { return store.Name == name && !store.Waiting })
	if fault.Action == scenario.ActionAddStore && !isMember {
		ctx, cancel := context.WithTimeout(ctx, commandTimeout)
		defer cancel()
		_ = i.cluster.AddStore(ctx, name) // The next status shows whether it must be repeated.
		i.lastEventAt = time.Now()
	}
}

// advanceDrain requests the drain of the fault's store until status shows it, and kills the store once it is no member.
func (i *injector) advanceDrain(ctx context.Context, fault *plannedFault, status *protocol.Status) {
	target := fault.targets[0]
	index := slices.IndexFunc(status.Stores, func(store protocol.StoreStatus) bool { return store.Name == target.Name })
	if index < 0 || status.Stores[index].Waiting {
		target.Kill(scenario.ActionKill)
		fault.isDraining = false
		fault.completedAt = time.Now()
		i.lastEventAt = fault.completedAt
		i.printf("%5.1fs  %s is drained and stopped", time.Since(i.start).Seconds(), target.Name)
		return
	}
	if !status.Stores[index].Draining {
		ctx, cancel := context.WithTimeout(ctx, commandTimeout)
		defer cancel()
		_ = i.cluster.DrainStore(ctx, target.Name) // The next status shows whether it must be repeated.
	}
}
