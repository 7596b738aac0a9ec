package worker

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"ledgersync/internal/engine"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

func (f *fixture) assignProbe(part *protocol.Part) protocol.LeaseID {
	return f.assignLease(protocol.Lease{Kind: protocol.LeaseProbe, Range: max(part.Anchor.Ledger, 1).CheckpointRange(), Probe: part})
}

func TestProbeRepeatsTheFailedReadOfALease(t *testing.T) {
	t.Parallel()
	for kind, test := range map[protocol.PartKind]struct {
		pathPrefix, engine string
		outcome            protocol.Outcome
	}{
		protocol.PartHeaders: {"ledger/00/00/00/ledger-000000bf", engine.NameReplay, protocol.OutcomeNoGoodCopy},
		protocol.PartContent: {"transactions/", engine.NameReplay, protocol.OutcomeNoGoodCopy},
		protocol.PartResults: {"results/", engine.NameNone, protocol.OutcomeNoGoodCopy},
		protocol.PartState:   {"history/", engine.NameReplay, protocol.OutcomeBadSnapshot},
		protocol.PartBucket:  {"bucket/", engine.NameReplay, protocol.OutcomeBadSnapshot},
	} {
		t.Run(string(kind), func(t *testing.T) {
			f := newFixture(t, 255)
			f.settings.Identity.Engine, f.settings.TransientTimeout = test.engine, time.Hour
			var statusCode atomic.Int32
			statusCode.Store(http.StatusNotFound)
			f.replaceFile = func(writer http.ResponseWriter, path string) bool {
				code := int(statusCode.Load())
				isReplaced := code != http.StatusOK && strings.HasPrefix(path, test.pathPrefix)
				if isReplaced {
					writer.WriteHeader(code)
				}
				return isReplaced
			}
			f.startWorker()
			failed := f.waitForResult(f.assignReplay(128, 255), test.outcome)
			requireEqual(t, "kind of the part", kind, failed.Part.Kind)
			for code, expected := range map[int32]protocol.AnswerKind{
				http.StatusNotFound: protocol.AnswerMissing, http.StatusServiceUnavailable: protocol.AnswerTransient,
			} {
				statusCode.Store(code)
				probed := f.waitForResult(f.assignProbe(failed.Part), protocol.OutcomeNoGoodCopy)
				requireEqual(t, "path", failed.File.Path, probed.File.Path)
				requireEqual(t, "answer", expected, probed.File.Answers[0].Kind)
			}
			statusCode.Store(http.StatusOK)
			f.waitForResult(f.assignProbe(failed.Part), protocol.OutcomeDone)
			requireEqual(t, "segments", []chain.Range(nil), f.stores[0].listRanges())
		})
	}
}

func TestBucketWithAnotherHashIsNotProbed(t *testing.T) {
	f := newFixture(t, 255)
	f.replaceFile = func(writer http.ResponseWriter, path string) bool {
		isBucket := strings.HasPrefix(path, "bucket/")
		if isBucket {
			_, _ = writer.Write([]byte("other content"))
		}
		return isBucket
	}
	f.startWorker()
	requireEqual(t, "part", nil, f.waitForResult(f.assignReplay(128, 255), protocol.OutcomeBadSnapshot).Part)
}

func TestRepeatedProbeReportsAnIntermittentSource(t *testing.T) {
	f := newFixture(t, 255)
	var requestCount, passingCount atomic.Int32
	f.replaceFile = func(writer http.ResponseWriter, _ string) bool {
		isReplaced := requestCount.Add(1) > passingCount.Load()
		if isReplaced {
			writer.WriteHeader(http.StatusNotFound)
		}
		return isReplaced
	}
	f.startWorker()
	probe := protocol.Lease{Kind: protocol.LeaseProbe, Range: chain.Range{First: 1, Last: 63}, ProbeRepeats: 3}
	probe.Probe = &protocol.Part{Kind: protocol.PartHeaders, Anchor: f.anchors[0]}
	for count, expected := range map[int32]bool{1: true, 3: true, 1000: false} {
		requestCount.Store(0)
		passingCount.Store(count)
		requireEqual(t, "IsIntermittent", expected, f.waitForResult(f.assignLease(probe), protocol.OutcomeDone).IsIntermittent)
	}
	passingCount.Store(0)
	f.waitForResult(f.assignLease(probe), protocol.OutcomeNoGoodCopy)
}
