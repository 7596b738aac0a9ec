package coordinator

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"ledgersync/internal/coordinator/cloning"
	"ledgersync/internal/coordinator/inventory"
	"ledgersync/internal/coordinator/problemlog"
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
	// isFollowing is true while that is for a source which is still syncing.
	isFollowing bool
	// startTime is that of the first plan. digestRequestTime is that of the latest request for a running digest of a found segment.
	startTime, digestRequestTime time.Time
}

// needsClone is exceedsFollower, but also true below the configured content digest, from which the network's meta may differ.
func (l *leader) needsClone() bool {
	return l.exceedsFollower() || l.prefix.getStitchedLedger() < l.options.ContentDigest.Ledger
}

// exceedsFollower reports whether more is absent than a follower replays anyway, or the follower is blocked and a source may have its input.
func (l *leader) exceedsFollower() bool {
	stitched := l.prefix.getStitchedLedger()
	if stitched == 0 || !l.prefix.unavailable.IsEmpty() {
		return true
	}
	if l.network != nil {
		return l.getTarget() > stitched+chain.Sequence(l.prefix.size) || l.condition.IsBlocked && l.mayNeedCloneInput()
	}
	return l.getTarget() > stitched
}

// mayNeedCloneInput reports whether a block would start the monitor.
func (l *leader) mayNeedCloneInput() bool {
	return len(l.options.CloneSources) > 0 && l.getTarget() > l.prefix.getStitchedLedger()
}

// awaitsCloneSources reports whether the monitor has yet to start, or lacks a definite answer within its first cloning.SourceTimeout.
func (l *leader) awaitsCloneSources(now time.Time) bool {
	if c := &l.clone; c.monitor != nil {
		return c.view.IsUndecided && now.Sub(c.view.StartTime) < cloning.SourceTimeout
	}
	return l.mayNeedCloneInput()
}

// cloneInput summarizes what addCloneFields adds to a lease.
type cloneInput struct {
	end        chain.Sequence // the last ledger that a source is known to have, or 0
	hasDigests bool
}

func (s *workerSet) getCloneInput() cloneInput {
	if !hasMeta(s.identity) {
		return cloneInput{}
	}
	return cloneInput{end: s.prefix.clones.GetInputEnd(), hasDigests: !s.prefix.clones.NeedsDigests()}
}

// extends reports whether a lease with c may pass the ledger next where one with previous could not. A lease may need the aligned
// range from first, and the whole checkpoint of next. Other growth is ignored, so that a halt beside a following source settles.
func (c cloneInput) extends(previous cloneInput, first, next chain.Sequence) bool {
	isNew := func(ledger chain.Sequence) bool { return previous.end < ledger && ledger <= c.end }
	return isNew(first) || isNew(next) || isNew(next.Checkpoint()) || c.end >= first && c.hasDigests && !previous.hasDigests
}

// updateClone applies the workers' results and sends the next requests. It leases no ledger up to heldThrough.
func (l *leader) updateClone(now time.Time, heldThrough chain.Sequence) error {
	c, planner := &l.clone, l.prefix.clones
	results := l.workers.cloneResults
	l.workers.cloneResults = nil
	for _, result := range results {
		for _, failure := range result.Failures {
			l.addCloneProblem(now, failure, &result.Range)
		}
		if err := l.addProvenAnchors(result.Anchors); err != nil {
			return err
		}
	}
	defer l.limitWalks()
	if c.isActive, c.isFollowing = false, false; !l.needsClone() {
		if c.monitor != nil {
			c.monitor.Stop()
			c.monitor = nil
			l.workers.awaitsDigests = false
		}
		planner.ReleaseSources(l.prefix.getStitchedLedger(), l.hasOtherMirror())
		return nil
	}
	isWaiting, err := l.updateCloneSources(now)
	if err != nil {
		return err
	}
	planner.SetStitched(l.prefix.getStitchedDigests())
	planner.SetSourceTimeout(l.getSourceTimeout())
	needed := l.getTarget()
	if l.hasOtherMirror() {
		needed = planner.GetCloneLimit(needed)
	}
	c.isFollowing = c.view != nil && now.Before(c.view.SyncingUntil) && c.view.End < needed
	isWaiting = l.updateFoundSegments(now) || isWaiting
	if c.view != nil && now.Before(c.view.DiscoveringUntil) {
		c.isActive = true
		return nil
	}
	// A follower needs no anchors, so it does not wait for one that no walk may reach.
	isAnchoring := l.exceedsFollower() && len(l.workers.scheduler.GetWalker().ListFailures()) == 0
	assignments, isActive := planner.Plan(now, l.storeList, heldThrough, l.getTarget(), isAnchoring)
	for _, assignment := range assignments {
		session := l.workers.sessions[assignment.Worker] // The planner has only connected workers.
		assignment.Request.StitchedLedger = l.prefix.getStitchedLedger()
		assignment.Request.UnprovenMeta = l.prefix.stitcher.ListUnprovenMeta(assignment.Request.Range)
		session.pending.Clone, session.noWorkLeft = append(session.pending.Clone, assignment.Request), false
		session.wake.Notify()
	}
	c.isActive = isActive || isWaiting || c.isFollowing
	return nil
}

// limitWalks keeps the header walk from asking a source for each of the files that it does not have.
func (l *leader) limitWalks() {
	c, walker := &l.clone, l.workers.scheduler.GetWalker()
	isSource := func(config protocol.MirrorConfig) bool { return config.IsCloneSource }
	switch mirrors := l.settings.Mirrors; {
	case c.monitor == nil || c.view == nil || !slices.ContainsFunc(mirrors, isSource):
		walker.SetCeiling(trust.MaxLedger, true)
	case c.isFollowing || c.isActive && len(c.view.Sources) == 0:
		walker.SetCeiling(c.view.End, false)
	case l.hasOtherMirror():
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
		if c.monitor, err = clonesource.StartMonitor(l.ctx, &l.background, options); err != nil {
			return false, &ConfigurationError{err}
		}
	}
	view := c.monitor.GetView()
	if view != c.view {
		planner := l.prefix.clones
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
	l.workers.awaitsDigests = view.IsUndecided && l.prefix.clones.NeedsDigests()
	isUsable := len(view.Sources) > 0 && !l.prefix.clones.NeedsDigests()
	return !isUsable && view.IsUndecided && now.Sub(view.StartTime) < l.getSourceTimeout(), nil
}

// getSourceTimeout returns how long replay waits for a source that does not answer. If the
// only mirrors are the backups themselves, replay would need the same objects and gain nothing.
func (l *leader) getSourceTimeout() time.Duration {
	if l.hasOnlyBackups() {
		return max(cloning.SourceTimeout, l.settings.TransientTimeout)
	}
	return cloning.SourceTimeout
}

// hasOtherMirror reports whether some mirror is no clone source.
func (h *hub) hasOtherMirror() bool {
	return h.settings != nil && slices.ContainsFunc(h.settings.Mirrors, func(config protocol.MirrorConfig) bool { return !config.IsCloneSource })
}

// hasOnlyBackups reports whether every mirror is a backup, which has no archive files but the headers.
func (h *hub) hasOnlyBackups() bool {
	return h.settings != nil && clonesource.AreAllBackups(h.settings.Mirrors)
}

// updateFoundSegments compares the segments that stores have found with the content
// digest. isWaiting is true while a report of a store that may allow a clone is due.
func (l *leader) updateFoundSegments(now time.Time) (isWaiting bool) {
	c, planner := &l.clone, l.prefix.clones
	needsDigest := planner.NeedsFoundDigest(l.storeList)
	if needsDigest && now.Sub(c.digestRequestTime) > timers.ReplyTimeout && l.stores.requestRunningDigest(l.options.ContentDigest.Ledger) {
		c.digestRequestTime = now
	}
	c.startTime = cmp.Or(c.startTime, now)
	if planner.AwaitsHolder(now) || (needsDigest || l.awaitsFirstInventory()) && now.Sub(c.startTime) < cloning.SourceTimeout {
		return true
	}
	if err := planner.CheckFoundDigests(); err != nil {
		message := fmt.Sprintf("the segments found in the data directories are not cloned, since --content-digest does not prove them: %v", err)
		l.problems.Add(now, protocol.Problem{Party: protocol.PartyCloneSource, Message: message}, func() bool { return !planner.NeedsDigests() })
	}
	return false
}

// awaitsFirstInventory reports whether a store has yet to list its segments, which the found ones precede. A
// disconnected one counts only in a new node or a restore, so that a dead store delays no other change of leader.
func (l *leader) awaitsFirstInventory() bool {
	isRestoring := l.isNewNode || l.prefix.clones.NeedsDigests()
	for name, store := range l.stores.members {
		if store.Condition == inventory.Unknown && (isRestoring || l.stores.sessions[name].canSendInventory() && !store.disk.HasBlockedWrite) {
			return true
		}
	}
	return false
}

// getStitchedDigests returns the digests that a repair must match. The floor has that of short segments which were lost before this leadership.
func (p *prefix) getStitchedDigests() cloning.ContentDigests {
	end := p.stitcher.GetWatermark()
	if p.floor.Ledger > end.Ledger && p.size.Index(p.floor.Ledger) == len(p.stitcher.GetReceipts()) {
		end = p.floor
	}
	return cloning.ContentDigests{Checkpoints: p.stitcher.GetDigests(), End: chain.Anchor{Ledger: end.Ledger, Hash: end.ContentDigest}}
}

func (l *leader) addProvenAnchors(anchors []chain.Anchor) error {
	isNew := slices.ContainsFunc(anchors, func(anchor chain.Anchor) bool {
		_, isKnown := l.prefix.anchors.GetHash(anchor.Ledger)
		return !isKnown && anchor.Ledger > 0
	})
	if err := l.prefix.anchors.Add(anchors...); err != nil {
		l.workers.anchorConflict = err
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
	hasFollowerInput := l.network != nil && hasMeta(l.identity) && l.prefix.clones.GetInputEnd() > 0
	if len(others) > 0 && (len(l.options.CloneSources) == 0 || !l.needsClone() && !hasFollowerInput || l.clone.isFollowing) {
		return others
	}
	return mirrors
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

// addCloneFields completes a lease of the scheduler with what a clone adds to it.
func (s *workerSet) addCloneFields(lease *protocol.Lease) {
	if hasMeta(s.identity) {
		lease.CloneSources = s.prefix.clones.ListInputSources(lease.Range)
	}
	if lease.Kind == protocol.LeaseWalk {
		return
	}
	if lease.UnprovenStates = s.prefix.listUnprovenStates(lease.Range); len(lease.CloneSources) > 0 {
		lease.CloneDigests = s.prefix.clones.SelectInputDigests(lease.Range)
		lease.CloneDigests.IsPending = s.awaitsDigests
	}
}

func hasMeta(identity protocol.Identity) bool {
	return engine.GetCapabilities(identity.Engine).Has(chain.CapabilityMeta)
}

// applyCloneReport records what a report has for the clone.
func (w *workerSession) applyCloneReport(now time.Time, report *protocol.WorkerReport) {
	s, planner := w.workers, w.workers.prefix.clones
	if report.Hello != nil || report.Leaving {
		planner.DisconnectWorker(w.name) // What the worker still runs is adopted.
	} else {
		s.clonedBytes += report.Clone.FetchedBytes - w.clonedBytes
	}
	if w.clonedBytes = report.Clone.FetchedBytes; !report.Leaving {
		planner.ApplyReport(now, w.name, &report.Clone)
	}
	if len(report.Clone.Results) > 0 {
		s.cloneResults = append(s.cloneResults, report.Clone.Results...)
		s.wakeStep.Notify()
	}
}

// listUploads returns the ranges that workers are uploading, or are about to.
func (l *leader) listUploads(now time.Time) []chain.Range {
	uploads := l.workers.scheduler.ListUploads(now)
	for _, ranges := range l.prefix.clones.ListRunning() {
		uploads = append(uploads, ranges...)
	}
	return uploads
}

// applyCloneFields records what a report of the named store has for the clone.
func (s *storeSet) applyCloneFields(store string, report *protocol.StoreReport) {
	if count := s.prefix.clones.AddFound(store, report.Found); count > 0 {
		s.problems.Add(time.Now(), protocol.Problem{Party: protocol.PartyCloneSource, Source: store, Message: fmt.Sprintf(
			"%d segments found in the directory of %s are not used: they are longer than this node's --segment-ledgers, %d", count, store,
			s.prefix.size)}, problemlog.IsAlwaysResolved)
	}
	if report.InventoryComplete { // The store may have lost segments, and the next step counts again.
		s.prefix.replicatedLedger = 0
	}
	if report.Reads.RunningDigest != nil {
		s.prefix.clones.AddFoundDigest(report.Reads.RunningDigest.Digest)
	}
	s.applyRunningDigest(store, report.Reads.RunningDigest)
	s.applyRowChecks(time.Now(), report.Reads.CheckedRows)
}

// requestReads lets change add to the reads in the next command of the named store, if that is connected.
func (s *storeSet) requestReads(name string, change func(*protocol.ReadRequests)) {
	if session := s.sessions[name]; session != nil {
		change(&session.pending.Reads)
		session.wake.Notify()
	}
}
