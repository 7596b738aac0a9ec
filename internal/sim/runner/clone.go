package runner

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/command/config"
	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/sim/checker"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/source/backup"
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/source/objectstore"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/store/segmentstore"
	"ledgersync/internal/wire/nodeclient"
	"ledgersync/internal/wire/protocol"
)

const backupBucketName = "backup"

// cloneSource is the node or backup that a scenario's cluster clones, and the link to it.
type cloneSource struct {
	*scenario.Clone
	ctx      context.Context
	backend  Backend
	node     Cluster
	status   *protocol.Status // at the end of its sync
	settings config.Clone
	stop     func()

	transferMutex wait.Mutex // held while a segment passes the link
	mutex         wait.Mutex
	sentCount     int
	isFired       []bool       // for each fault
	cutCount      atomic.Int32 // of the partitions that are active
	throttleCount atomic.Int32 // of the active faults with scenario.ActionThrottle
	repairs       sync.WaitGroup
	// hasSentDigests is true once a source node has answered a request for running digests.
	hasSentDigests atomic.Bool
}

// startCloneSource syncs the source of a scenario that has one. The caller must call stop on a result other than nil.
func (r *run) startCloneSource(ctx context.Context) (_ *cloneSource, err error) {
	if r.Scenario.Clone == nil {
		return nil, nil
	}
	s := &cloneSource{Clone: r.Scenario.Clone, backend: r.Backend, isFired: make([]bool, len(r.Scenario.Clone.Faults))}
	if s.node, s.status, err = r.syncOtherNode(ctx, "source", 1, max(s.Stores, 1)); err != nil {
		return nil, fmt.Errorf("prepare the clone's source: %w", err)
	}
	killProcesses(selectRole(s.node, cluster.RoleWorker), scenario.ActionKill) // so that it cannot repair the damage
	ctx, cancel := context.WithCancel(ctx)
	s.ctx, s.stop = ctx, sync.OnceFunc(func() {
		cancel()
		s.mutex.Lock() // no fault fires from now on
		s.repairs.Wait()
		s.mutex.Unlock()
		s.node.Stop()
	})
	if err := s.prepare(filepath.Join(r.WorkDirectory, "backup")); err != nil {
		s.stop()
		return nil, fmt.Errorf("prepare the clone's source: %w", err)
	}
	s.countSegments(0)
	return s, nil
}

// prepare writes the backup or opens the link, and applies the damage.
func (s *cloneSource) prepare(backupDirectory string) error {
	s.settings.ContentDigest = fmt.Sprintf("%d:%s", s.status.Watermark, s.status.ContentDigest)
	stores := selectRole(s.node, cluster.RoleStore)
	if s.From != scenario.CloneFromNode {
		client, err := nodeclient.New("http://"+stores[0].QueryAddress, "")
		if err != nil {
			return err
		}
		defer client.Close()
		s.settings.Sources = []string{backupDirectory}
		if _, err := backup.Run(s.ctx, client, backup.Options{Output: &objectstore.Directory{Path: backupDirectory}}); err != nil {
			return err
		}
		killProcesses(s.node.ListProcesses(), scenario.ActionKill)
		if s.From == scenario.CloneFromS3 {
			linkURL, err := s.serveLink(s.newBucketHandler(backupDirectory))
			if err != nil {
				return err
			}
			s.settings.Sources = []string{"s3://" + backupBucketName + "?anonymous=true&region=us-east-1&endpoint=" + linkURL}
		}
		return s.damageSegments(existingFiles{}, backupDirectory)
	}
	for _, store := range stores {
		linkURL, err := s.serveLink(s.newStoreProxy(store.QueryAddress))
		if err != nil {
			return err
		}
		s.settings.Sources = append(s.settings.Sources, linkURL)
		if err := s.damageSegments(store.GetFS(), store.Directory); err != nil {
			return err
		}
	}
	return nil
}

func (s *cloneSource) getDamagedRange(fault scenario.SourceFault) chain.Range {
	size := s.status.Identity.SegmentSize
	return size.Range(size.Index(chain.Sequence(fault.At * float64(s.status.Watermark))))
}

// damageSegments damages the copies in and below directory.
func (s *cloneSource) damageSegments(files vfs.FS, directory string) error {
	for path := range computeChecksums(files, directory) {
		for index, fault := range s.Faults {
			isMatch, _ := filepath.Match(fmt.Sprintf("%010d-*%s", s.getDamagedRange(fault).First, segmentstore.FileSuffix), filepath.Base(path))
			if !isMatch || fault.Action != scenario.ActionDamage {
				continue
			}
			s.isFired[index] = true
			if err := damageMiddleByte(files, path); err != nil {
				return err
			}
		}
	}
	return nil
}

// damageMiddleByte changes the file in place, so that its owner's open descriptor reads the damage.
func damageMiddleByte(files vfs.FS, path string) error {
	content, err := vfs.ReadFile(files, path)
	if err != nil {
		return err
	}
	file, err := files.OpenReadWrite(path)
	if err != nil {
		return err
	}
	_, err = file.WriteAt([]byte{content[len(content)/2] + 1}, int64(len(content)/2))
	return errors.Join(err, file.Sync(), file.Close())
}

// serveLink serves source, one segment at a time and nothing during a partition. It returns the URL.
func (s *cloneSource) serveLink(source http.Handler) (string, error) {
	listener, err := s.backend.Listen(fmt.Sprint("link-", len(s.settings.Sources)))
	if err != nil {
		return "", err
	}
	link := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isSegmentRequest(request) {
			s.transferMutex.Lock()
			defer s.transferMutex.Unlock()
		}
		for s.isCut() && wait.Sleep(request.Context(), 10*time.Millisecond) {
		}
		source.ServeHTTP(writer, request)
	})
	// The requests inherit the dialer of s.ctx, which the proxy needs.
	server := &http.Server{Handler: link, ReadHeaderTimeout: time.Minute, BaseContext: func(net.Listener) context.Context { return s.ctx }}
	context.AfterFunc(s.ctx, func() { _ = server.Close() })
	go server.Serve(listener) //nolint:errcheck // a failure fails the clone
	return "http://" + listener.Addr().String(), nil
}

func isSegmentRequest(request *http.Request) bool {
	return request.URL.Path == clonesource.SegmentsPath || request.Method == http.MethodGet && filepath.Ext(request.URL.Path) == segmentstore.FileSuffix
}

// newStoreProxy returns a proxy of the source store at address.
func (s *cloneSource) newStoreProxy(address string) http.Handler {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
	proxy.Transport = httpclient.NewTransport()
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	proxy.ModifyResponse = func(response *http.Response) error {
		if response.StatusCode == http.StatusOK {
			s.delaySegment(response.Request)
			if response.Request.URL.Path == clonesource.DigestsPath {
				s.hasSentDigests.Store(true)
			}
		}
		return nil
	}
	return proxy
}

// newBucketHandler serves directory as the S3 bucket backupBucketName, with the permission to read but not to list.
func (s *cloneSource) newBucketHandler(directory string) http.Handler {
	var requestedPaths sync.Map // A restore may read one segment with several requests.
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case s.throttleCount.Load() > 0:
			http.Error(writer, "<Error><Code>SlowDown</Code></Error>", http.StatusServiceUnavailable)
		case request.URL.Query().Has("list-type"):
			http.Error(writer, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
		default:
			if _, isRepeated := requestedPaths.LoadOrStore(request.Method+request.URL.Path, true); !isRepeated {
				s.delaySegment(request)
			}
			http.StripPrefix("/"+backupBucketName, http.FileServer(http.Dir(directory))).ServeHTTP(writer, request)
		}
	})
}

// delaySegment delays and counts request if it is for a segment.
func (s *cloneSource) delaySegment(request *http.Request) {
	if isSegmentRequest(request) {
		wait.Sleep(request.Context(), time.Duration(s.SegmentDelayMilliseconds)*time.Millisecond)
		s.countSegments(1)
	}
}

func (s *cloneSource) isCut() bool { return s.cutCount.Load() > 0 }

// getSentFraction returns the fraction of its segments that the source has sent.
func (s *cloneSource) getSentFraction() float64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return float64(s.sentCount) / float64(s.status.Identity.SegmentSize.Index(s.status.Watermark)+1)
}

// countSegments adds count to the sent segments, and fires the faults that are due.
func (s *cloneSource) countSegments(count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sentCount += count
	for index, fault := range s.Faults {
		if s.isFired[index] || fault.Action == scenario.ActionDamage || s.ctx.Err() != nil ||
			float64(s.sentCount) < fault.At*float64(s.status.Identity.SegmentSize.Index(s.status.Watermark)) {
			continue
		}
		s.isFired[index] = true
		stop := s.startFault(fault.Action)
		if fault.DurationMilliseconds != nil {
			s.repairs.Go(func() {
				if wait.Sleep(s.ctx, time.Duration(*fault.DurationMilliseconds)*time.Millisecond) {
					stop()
				}
			})
		}
	}
}

func (s *cloneSource) startFault(action string) (stop func()) {
	if counter := map[string]*atomic.Int32{scenario.ActionPartition: &s.cutCount, scenario.ActionThrottle: &s.throttleCount}[action]; counter != nil {
		counter.Add(1)
		return func() { counter.Add(-1) }
	}
	var stops []func()
	for _, store := range selectRole(s.node, cluster.RoleStore) {
		if action == scenario.ActionKill {
			store.Kill(action)
			stops = append(stops, store.Start)
		} else if resume, err := store.StartFault(&scenario.ProcessFault{Action: action}); err == nil { // Another fault may have killed it.
			stops = append(stops, resume)
		}
	}
	return func() {
		for _, stop := range stops {
			stop()
		}
	}
}

// hasLostDigests reports whether the damage has kept a source node from listing its running digests. Its leader has
// those of the complete aligned ranges, but those of an incomplete last range are only in the segments.
func (s *cloneSource) hasLostDigests() bool {
	isIncompleteRangeDamaged := slices.ContainsFunc(s.Faults, func(fault scenario.SourceFault) bool {
		return fault.Action == scenario.ActionDamage && s.getDamagedRange(fault).Last > s.status.Watermark
	})
	return s.From == scenario.CloneFromNode && isIncompleteRangeDamaged && !s.hasSentDigests.Load()
}

// checkClonedCount requires cloned ledgers if the content digest can prove them, and none otherwise.
func (s *cloneSource) checkClonedCount(report *Report) {
	switch hasLostDigests := s.hasLostDigests(); {
	case hasLostDigests && report.LedgersCloned > 0:
		report.addViolation(checker.ViolationWrongDigest, "%d ledgers were cloned, expected 0: the source sent no digests", report.LedgersCloned)
	case !hasLostDigests && report.LedgersCloned == 0:
		report.addViolation(checker.ViolationWrongOutcome, "no ledger was cloned")
	}
}

// checkClone checks that the faults fired, that the content digest proved all cloned meta, and that damaged segments were replayed.
func (s *cloneSource) checkClone(report *Report, status *protocol.Status) {
	if s == nil || status == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var clonedCount int
	for _, run := range status.Provenance {
		if run.ClonedFrom == "" {
			continue
		}
		if clonedCount += run.Range.Count(); run.MetaProvenBy == chain.ProofTrustedFromSource {
			report.addViolation(checker.ViolationWrongDigest, "ledgers %s were cloned without the check of the content digest", run.Range)
		}
		if slices.ContainsFunc(s.Faults, func(fault scenario.SourceFault) bool {
			return fault.Action == scenario.ActionDamage && run.Range.Contains(s.getDamagedRange(fault).First)
		}) {
			report.addViolation(checker.ViolationWrongBlame, "ledgers %s are recorded as cloned, but the source's copy of some was damaged", run.Range)
		}
	}
	report.LedgersCloned = clonedCount
	s.checkClonedCount(report)
	for index, fault := range s.Faults {
		if s.isFired[index] {
			report.FaultsFired = append(report.FaultsFired, FiredFault{
				Action: fault.Action, Role: "source", Targets: []string{"source"}, Count: 1, ProcessFaultResult: &ProcessFaultResult{PlannedProgress: fault.At, Progress: fault.At},
			})
		} else {
			report.addViolation(checker.ViolationFaultNotFired, "%s of the clone's source at %v did not fire", fault.Action, fault.At)
		}
	}
}
