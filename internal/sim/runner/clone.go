package runner

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/command/config"
	"ledgersync/internal/platform/endpoint"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/sim/checker"
	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/source/backup"
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/source/objectstore"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/store/segmentstore"
	"ledgersync/internal/wire/nodeclient"
	"ledgersync/internal/wire/protocol"
)

const backupBucketName = "backup"

// cloneSource is the node or backup that a scenario's cluster clones, and the link to it.
type cloneSource struct {
	*scenario.Clone
	ctx      context.Context
	node     *cluster.Cluster
	status   *protocol.Status // at the end of its sync
	settings config.Clone
	stop     func()

	transferMutex sync.Mutex // held while a segment passes the link
	mutex         sync.Mutex
	sentCount     int
	isFired       []bool       // for each fault
	cutCount      atomic.Int32 // of the partitions that are active
	throttleCount atomic.Int32 // of the active faults with scenario.ActionThrottle
	repairs       sync.WaitGroup
}

// startCloneSource syncs the source of a scenario that has one. The caller must call stop on a result other than nil.
func (r *run) startCloneSource(ctx context.Context) (_ *cloneSource, err error) {
	if r.Scenario.Clone == nil {
		return nil, nil
	}
	spec, err := r.newSpec()
	if err != nil {
		return nil, err
	}
	archiveDirectory := r.environment.reference.ArchiveDirectory
	spec.Coordinators, spec.WorkerCommand, spec.Node.Stores, spec.Node.Replicas = 1, nil, max(r.Scenario.Clone.Stores, 1), 0
	spec.Node.Mirrors, spec.Node.NetworkURLs = []string{archiveDirectory}, nil
	spec.Anchors, err = archive.LoadAnchors(generator.GetTrustedHashesPath(filepath.Dir(archiveDirectory)), nil)
	if err = cmp.Or(err, spec.Node.ResolveCounts()); err != nil {
		return nil, err
	}
	directory, err := cluster.OpenDirectory(filepath.Join(r.WorkDirectory, "source"))
	if err != nil {
		return nil, err
	}
	s := &cloneSource{Clone: r.Scenario.Clone, isFired: make([]bool, len(r.Scenario.Clone.Faults))}
	if s.node, err = cluster.New(directory, spec); err != nil {
		return nil, cmp.Or(err, directory.Close())
	}
	ctx, cancel := context.WithCancel(ctx)
	s.ctx, s.stop = ctx, sync.OnceFunc(func() {
		cancel()
		s.mutex.Lock() // no fault fires from now on
		s.repairs.Wait()
		s.mutex.Unlock()
		s.node.Stop()
		_ = directory.Close()
	})
	fmt.Fprintf(r.Diagnostics, "Syncing the clone's source, with %d stores.\n", spec.Node.Stores)
	s.node.Start()
	if err = s.waitUntilSynced(r.StallTimeout); err == nil {
		err = s.prepare(filepath.Join(r.WorkDirectory, "backup"), directory.Path)
	}
	if err != nil {
		s.stop()
		return nil, fmt.Errorf("prepare the clone's source: %w", err)
	}
	s.countSegments(0)
	return s, nil
}

func (s *cloneSource) waitUntilSynced(stallTimeout time.Duration) error {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	stalled, observations := time.NewTimer(stallTimeout), s.node.WatchStatus(ctx)
	defer stalled.Stop()
	for s.status == nil || s.status.State != protocol.StateSynced {
		select {
		case observation := <-observations:
			if s.status == nil || observation.Progress.LedgersCommitted > s.status.Progress.LedgersCommitted {
				stalled.Reset(stallTimeout)
			}
			s.status = observation.Status
		case exit := <-s.node.Exits:
			return fmt.Errorf("%s ended: %w", exit.Name, exit.Err)
		case <-stalled.C:
			return fmt.Errorf("it has stalled: %s", describeStatus(s.status))
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	cluster.StopProcesses(s.node.ListProcesses(cluster.RoleWorker), 0) // so that it cannot repair the damage
	return nil
}

// prepare writes the backup or opens the link, and applies the damage.
func (s *cloneSource) prepare(backupDirectory, nodeDirectory string) error {
	s.settings.ContentDigest = fmt.Sprintf("%d:%s", s.status.Watermark, s.status.ContentDigest)
	stores := s.node.ListProcesses(cluster.RoleStore)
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
		cluster.StopProcesses(s.node.Processes, 0)
		if s.From == scenario.CloneFromS3 {
			linkURL, err := s.serveLink(s.newBucketHandler(backupDirectory))
			if err != nil {
				return err
			}
			s.settings.Sources = []string{"s3://" + backupBucketName + "?anonymous=true&region=us-east-1&endpoint=" + linkURL}
		}
		return s.damageSegments(backupDirectory)
	}
	for _, store := range stores {
		linkURL, err := s.serveLink(s.newStoreProxy(store.QueryAddress))
		if err != nil {
			return err
		}
		s.settings.Sources = append(s.settings.Sources, linkURL)
	}
	return s.damageSegments(nodeDirectory)
}

func (s *cloneSource) getDamagedRange(fault scenario.SourceFault) chain.Range {
	size := s.status.Identity.SegmentSize
	return size.Range(size.Index(chain.Sequence(fault.At * float64(s.status.Watermark))))
}

func (s *cloneSource) damageSegments(directory string) error {
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		for index, fault := range s.Faults {
			if isMatch, _ := filepath.Match(fmt.Sprintf("%010d-*%s", s.getDamagedRange(fault).First, segmentstore.FileSuffix), filepath.Base(path)); isMatch && fault.Action == scenario.ActionDamage {
				var content []byte
				if content, err = os.ReadFile(path); err == nil {
					content[len(content)/2]++
					s.isFired[index], err = true, os.WriteFile(path, content, 0o600)
				}
			}
		}
		return err
	})
}

// serveLink serves source on a loopback port, one segment at a time and nothing during a partition. It returns the URL.
func (s *cloneSource) serveLink(source http.Handler) (string, error) {
	listener, err := endpoint.Listen("127.0.0.1:0")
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
	go endpoint.Serve(s.ctx, listener, nil, link) //nolint:errcheck // a failure fails the clone
	return "http://" + listener.Addr().String(), nil
}

func isSegmentRequest(request *http.Request) bool {
	return request.URL.Path == clonesource.SegmentsPath || request.Method == http.MethodGet && filepath.Ext(request.URL.Path) == segmentstore.FileSuffix
}

// newStoreProxy returns a proxy of the source store at address.
func (s *cloneSource) newStoreProxy(address string) http.Handler {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	proxy.ModifyResponse = func(response *http.Response) error {
		if response.StatusCode == http.StatusOK {
			s.delaySegment(response.Request)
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
		s.setFault(fault.Action, true)
		if fault.DurationMilliseconds != nil {
			s.repairs.Go(func() {
				if wait.Sleep(s.ctx, time.Duration(*fault.DurationMilliseconds)*time.Millisecond) {
					s.setFault(fault.Action, false)
				}
			})
		}
	}
}

func (s *cloneSource) setFault(action string, isActive bool) {
	if counter := map[string]*atomic.Int32{scenario.ActionPartition: &s.cutCount, scenario.ActionThrottle: &s.throttleCount}[action]; counter != nil {
		counter.Add(map[bool]int32{true: 1, false: -1}[isActive])
		return
	}
	for _, store := range s.node.ListProcesses(cluster.RoleStore) {
		switch {
		case action == scenario.ActionPause:
			_ = store.SendSignal(map[bool]os.Signal{true: syscall.SIGSTOP, false: syscall.SIGCONT}[isActive]) // another fault may have killed it
		case isActive:
			store.Stop(0)
		default:
			store.Start()
		}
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
	if report.LedgersCloned = clonedCount; clonedCount == 0 {
		report.addViolation(checker.ViolationWrongOutcome, "no ledger was cloned")
	}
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
