package backup_test

import (
	"bytes"
	"testing"

	"ledgersync/internal/source/backup"
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment/segmenttest"
)

func TestBackupNeitherCopiesNorKeepsTheKeyOfACloneSource(t *testing.T) {
	source, ledgers := newChain(t, 1), chain.Range{First: 64, Last: 127}
	node, earlier, copied, key := startNode(t, source, 63, 127), newMemoryStore(nil), newMemoryStore(nil), clonesource.GetSegmentKey(ledgers)
	requireBackup(t, node, earlier)
	earlier.objects[key] = source.WriteClonedSegment(t, ledgers, segmenttest.SourceURLWithKey)
	_, err := backup.WriteSegment(t.Context(), clonesource.NewBackup(earlier), ledgers, copied, t.TempDir())
	if err != nil || !bytes.Equal(source.WriteClonedSegment(t, ledgers, segmenttest.RedactedSourceURL), copied.objects[key]) {
		t.Errorf("expected a copy of %s with a redacted source, actual another file and error %v", key, err)
	}
	if summary := requireBackup(t, node, earlier); summary.SegmentsKept != 1 || !bytes.Equal(source.WriteSegment(t, ledgers), earlier.objects[key]) {
		t.Errorf("expected the replacement of only %s, actual %+v", key, summary)
	}
}
