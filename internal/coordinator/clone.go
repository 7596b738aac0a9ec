package coordinator

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"ledgersync/internal/coordinator/cloning"
	"ledgersync/internal/coordinator/timers"
	"ledgersync/internal/engine"
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/source/trust"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// cloneState connects the prefix's cloning.Planner to the sources, the stores and the workers.
type cloneState struct {
	monitor *clonesource.Monitor // nil while no source is needed
	view    *clonesource.View    // the latest that was applied
	// isActive is true while replay waits for the clone.
	isActive bool
	// awaitsSourceSync is true while that is for a source which is still syncing.
	awaitsSourceSync bool
	// startTime is that of the first plan. digestRequestTime is that of the latest request for a running digest of a found segment.
	startTime, digestRequestTime time.Time
}

// needsClone is exceedsFollower, but also true below the configured content digest, from which the network's meta may differ.
func (l *leader) needsClone() bool {
	return l.exceedsFollower() || l.prefix.GetStitchedLedger() < l.options.ContentDigest.Ledger
}

// exceedsFollower reports whether more is absent than a follower replays anyway, or the follower is blocked and a source may have its input.
func (l *leader) exceedsFollower() bool {
	stitched := l.prefix.GetStitchedLedger()
	if stitched == 0 || !l.prefix.IsAvailable() {
		return true
	}
	if l.network == nil {
		return l.getTarget() > stitched
	}
	if l.getTarget() > stitched+chain.Sequence(l.prefix.Size) {
		return true
	}
	return l.condition.IsBlocked && l.mayNeedCloneInput()
}

// mayNeedCloneInput reports whether a block would start the monitor.
func (l *leader) mayNeedCloneInput() bool {
	return len(l.options.CloneSources) > 0 && l.getTarget() > l.prefix.GetStitchedLedger()
}

// awaitsCloneSources reports whether the monitor has yet to start, or lacks a definite answer within its first cloning.SourceTimeout.
func (l *leader) awaitsCloneSources(now time.Time) bool {
	if c := &l.clone; c.monitor != nil {
		return c.view.IsUndecided && now.Sub(c.view.StartTime) < cloning.SourceTimeout
	}
	return l.mayNeedCloneInput()
}

// awaitsSourceDigests is protocol.CloneDigests.IsPending. It ignores what the sources have answered: one that is
// absent, short or damaged may be repaired, whereas stitched meta with another digest cannot be replaced.
func (l *leader) awaitsSourceDigests() bool {
	isUnstitched := l.prefix.GetStitchedLedger() < l.options.ContentDigest.Ledger
	return len(l.options.CloneSources) > 0 && isUnstitched && l.prefix.Clones.NeedsDigests()
}

// updateClone applies the workers' results and sends the next requests. It leases no ledger up to reservedThrough.
func (l *leader) updateClone(now time.Time, reservedThrough chain.Sequence) error {
	c, planner := &l.clone, l.prefix.Clones
	for _, result := range l.workers.TakeCloneResults() {
		for _, failure := range result.Failures {
			l.addCloneProblem(now, failure, &result.Range)
		}
		if err := l.addProvenAnchors(result.Anchors); err != nil {
			return err
		}
	}
	defer l.limitWalks()
	defer func() { l.workers.AwaitsDigests = l.awaitsSourceDigests() }()
	c.isActive = false
	c.awaitsSourceSync = false
	if !l.needsClone() {
		if c.monitor != nil {
			c.monitor.Stop()
			c.monitor = nil
		}
		planner.ReleaseSources(l.prefix.GetStitchedLedger(), l.distribution.HasOtherMirror())
		return nil
	}
	isWaiting, err := l.updateCloneSources(now)
	if err != nil {
		return err
	}
	planner.SetStitched(l.prefix.GetStitchedDigests())
	planner.SetSourceTimeout(l.getSourceTimeout())
	needed := l.getTarget()
	if l.distribution.HasOtherMirror() {
		needed = planner.GetCloneLimit(needed)
	}
	c.awaitsSourceSync = c.view != nil && now.Before(c.view.SyncingUntil) && c.view.End < needed
	isWaiting = l.updateFoundSegments(now) || isWaiting
	if c.view != nil && now.Before(c.view.DiscoveringUntil) {
		c.isActive = true
		return nil
	}
	// A follower needs no anchors, so it does not wait for one that no walk may reach.
	isAnchoring := l.exceedsFollower() && len(l.workers.Scheduler.GetWalker().ListFailures()) == 0
	assignments, isActive := planner.Plan(now, l.distribution.StoreList, reservedThrough, l.getTarget(), isAnchoring)
	for _, assignment := range assignments {
		l.workers.AssignClone(assignment.Worker, assignment.Request)
	}
	c.isActive = isActive || isWaiting || c.awaitsSourceSync
	return nil
}

// limitWalks keeps the header walk from asking a source for each of the files that it does not have.
func (l *leader) limitWalks() {
	c, walker := &l.clone, l.workers.Scheduler.GetWalker()
	isSource := func(config protocol.MirrorConfig) bool { return config.IsCloneSource }
	switch mirrors := l.distribution.Settings.Mirrors; {
	case c.monitor == nil, c.view == nil, !slices.ContainsFunc(mirrors, isSource):
		walker.SetCeiling(trust.MaxLedger, true)
	case c.awaitsSourceSync, c.isActive && len(c.view.Sources) == 0:
		walker.SetCeiling(c.view.End, false)
	case l.distribution.HasOtherMirror():
		walker.SetCeiling(trust.MaxLedger, true)
	default:
		walker.SetCeiling(c.view.End, true)
	}
}

// updateCloneSources passes the monitor's view on. isWaiting is true while a first answer that may allow a clone is due.
func (l *leader) updateCloneSources(now time.Time) (isWaiting bool, err error) {
	c := &l.clone
	if len(l.options.CloneSources) == 0 {
		return false, nil
	}
	if c.monitor == nil {
		options := clonesource.MonitorOptions{URLs: l.options.CloneSources, Identity: l.identity, ContentDigest: l.options.ContentDigest, Notify: l.wakeStep.Notify}
		if l.network != nil {
			options.GetAnchor = l.network.Client.GetAnchor
		}
		c.monitor, err = clonesource.StartMonitor(l.ctx, &l.background, options)
		if err != nil {
			return false, &ConfigurationError{err}
		}
	}
	view := c.monitor.GetView()
	if view != c.view {
		planner := l.prefix.Clones
		c.view = view
		planner.SetSources(view.Sources, view.InputOnly)
		if view.Digests != nil {
			planner.SetDigests(view.Digests)
		}
		for _, failure := range view.Failures {
			l.addCloneProblem(now, failure, nil)
		}
		if err := l.addProvenAnchors(view.Anchors); err != nil {
			return false, err
		}
	}
	isUsable := len(view.Sources) > 0 && !l.prefix.Clones.NeedsDigests()
	return !isUsable && view.IsUndecided && now.Sub(view.StartTime) < l.getSourceTimeout(), nil
}

// getSourceTimeout returns how long replay waits for a source that does not answer. If the
// only mirrors are the backups themselves, replay would need the same objects and gain nothing.
func (l *leader) getSourceTimeout() time.Duration {
	if l.distribution.HasOnlyBackups() {
		return max(cloning.SourceTimeout, l.distribution.Settings.TransientTimeout)
	}
	return cloning.SourceTimeout
}

// updateFoundSegments compares the segments that stores have found with the content
// digest. isWaiting is true while a report of a store that may allow a clone is due.
func (l *leader) updateFoundSegments(now time.Time) (isWaiting bool) {
	c, planner := &l.clone, l.prefix.Clones
	needsDigest := planner.NeedsFoundDigest(l.distribution.StoreList)
	if needsDigest && now.Sub(c.digestRequestTime) > timers.ReplyTimeout {
		if isSent := l.stores.RequestRunningDigest(l.options.ContentDigest.Ledger); isSent {
			c.digestRequestTime = now
		}
	}
	c.startTime = cmp.Or(c.startTime, now)
	if planner.AwaitsHolder(now) {
		return true
	}
	awaitsStore := needsDigest || l.stores.AwaitsFirstInventory(l.isNewNode || planner.NeedsDigests())
	if awaitsStore && now.Sub(c.startTime) < cloning.SourceTimeout {
		return true
	}
	if err := planner.CheckFoundDigests(); err != nil {
		message := fmt.Sprintf("the segments found in the data directories are not cloned, since --content-digest does not prove them: %v", err)
		l.problems.Add(now, protocol.Problem{Party: protocol.PartyCloneSource, Message: message}, func() bool { return !planner.NeedsDigests() })
	}
	return false
}

func (l *leader) addProvenAnchors(anchors []chain.Anchor) error {
	isNew := slices.ContainsFunc(anchors, func(anchor chain.Anchor) bool {
		_, isKnown := l.prefix.Anchors.GetHash(anchor.Ledger)
		return !isKnown && anchor.Ledger > 0
	})
	if err := l.prefix.Anchors.Add(anchors...); err != nil {
		l.workers.AnchorConflict = err
		return l.checkTrust(time.Now())
	}
	if isNew {
		l.unsavedAnchors = append(l.unsavedAnchors, anchors...)
	}
	return nil
}

// addCloneProblem lists a source's failure until the node no longer needs a clone.
func (l *leader) addCloneProblem(now time.Time, message string, ledgers *chain.Range) {
	l.problems.Add(now, protocol.Problem{Party: protocol.PartyCloneSource, Message: message, Range: ledgers},
		func() bool { return !l.needsClone() })
}

// selectMirrors leaves out the clone sources' header files once they are not needed or while they are incomplete, unless there is no other mirror.
func (l *leader) selectMirrors(mirrors []protocol.MirrorConfig) []protocol.MirrorConfig {
	others := slices.DeleteFunc(slices.Clone(mirrors), func(config protocol.MirrorConfig) bool { return config.IsCloneSource })
	// A follower needs the header files of the ledgers that it reads from a source.
	hasFollowerInput := l.network != nil && hasMeta(l.identity) && l.prefix.Clones.GetInputEnd() > 0
	switch {
	case len(others) == 0:
		return mirrors
	case len(l.options.CloneSources) == 0, l.clone.awaitsSourceSync:
		return others
	case l.needsClone(), hasFollowerInput:
		return mirrors
	}
	return others
}

// listCloneSourceURLs returns the configured sources, and the other stores of those that are nodes.
func (l *leader) listCloneSourceURLs() []string {
	urls := slices.Clone(l.options.CloneSources)
	if l.clone.view != nil {
		for _, source := range l.clone.view.Sources {
			urls = append(urls, source.URL)
		}
	}
	slices.Sort(urls)
	return slices.Compact(urls)
}

func hasMeta(identity protocol.Identity) bool {
	return engine.GetCapabilities(identity.Engine).Has(chain.CapabilityMeta)
}

// listUploads returns the ranges that workers are uploading, or are about to.
func (l *leader) listUploads(now time.Time) []chain.Range {
	uploads := l.workers.Scheduler.ListUploads(now)
	for _, ranges := range l.prefix.Clones.ListRunning() {
		uploads = append(uploads, ranges...)
	}
	return uploads
}
