package segmentstore

import (
	"bytes"
	"context"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/platform/machine"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/wire/protocol"
)

func TestAtMostOneArrivingSegmentIsDecodedOnEachCore(t *testing.T) {
	const size = chain.SegmentSize(64)
	coreCount := machine.GetCoreCount()
	segmentCount := coreCount + 2
	source := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: int(size.Range(segmentCount - 1).Last)})
	for name, put := range map[string]func(s *Store, content []byte) error{
		"copy": func(s *Store, content []byte) error {
			_, withoutRun, err := segment.SplitUpload(bytes.NewReader(content))
			if err != nil {
				return err
			}
			return s.Put(withoutRun, 0)
		},
		"proof": func(s *Store, content []byte) error {
			return s.PutUntrusted(context.Background(), bytes.NewReader(content), 0, func(chain.Sequence) bool { return true })
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fileSystem := memfs.New()
				s, err := Open(Options{
					FS: fileSystem, Directory: "/store", CheckMemoryBytes: int64(segmentCount) * checkBytes,
					Identity:      protocol.Identity{Engine: "test", Passphrase: segmenttest.Passphrase, SegmentSize: size},
					ReportProblem: func(problem protocol.Problem) { t.Error(problem.Message) },
				})
				require.NoError(t, err)
				defer s.Close()
				var blockedCount atomic.Int64
				resumed := make(chan struct{})
				fileSystem.SetFault(func(string, string) error {
					if bytes.Contains(debug.Stack(), []byte("BuildIndexRun")) {
						blockedCount.Add(1)
						<-resumed
					}
					return nil
				})
				var transfers sync.WaitGroup
				for i := range segmentCount {
					content := source.WriteSegment(t, size.Range(i))
					transfers.Go(func() { assert.NoError(t, put(s, content)) })
				}
				synctest.Wait()
				assert.EqualValues(t, coreCount, blockedCount.Load())
				close(resumed)
				transfers.Wait()
			})
		})
	}
}
