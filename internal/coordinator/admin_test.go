package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
)

func TestUncommittedReplicaCountDeletesNoCopy(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 2)
		upload(listReceipts(0, 3), stores...)
		n.waitForWatermark(255)
		countCopies := func() int { return stores[0].countSegments() + stores[1].countSegments() }
		setRecordsStuck(true, stores...)
		change := protocol.SettingsChange{Replicas: 1}
		requireErrorText(t, n.administer(protocol.AdminRequest{ChangeSettings: &change}), "store store-b")
		if time.Sleep(lateDuration); countCopies() != 8 {
			t.Fatalf("copies: expected 8, actual %d", countCopies())
		}
		setRecordsStuck(false, stores...)
		n.waitForWatermark(255)
		n.changeSettings(change)
		testutil.WaitUntil(t, "the surplus copies are deleted", func() bool { return countCopies() == 4 })
	})
}

func setRecordsStuck(isStuck bool, stores ...*fakeStore) {
	for _, store := range stores {
		store.update(func() { store.isRecordStuck = isStuck })
	}
}

func TestSettingIsRefusedWithoutAQuorum(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 1)
		stopStores(stores...)
		requireErrorText(t, n.administer(protocol.AdminRequest{SetMirror: &protocol.MirrorConfig{URL: "file://" + t.TempDir()}}), "store-a")
	})
}

func TestConcurrentChangesOfTheSettingsAreAllApplied(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const changeCount = 8
		n, _ := newTestNode(t, 3)
		results := make(chan error)
		for range changeCount {
			request := protocol.AdminRequest{SetMirror: &protocol.MirrorConfig{URL: "file://" + t.TempDir()}}
			go func() { results <- n.administer(request) }()
		}
		for range changeCount {
			require.NoError(t, <-results)
		}
		if actual := len(n.waitForWatermark(0).Mirrors); actual != changeCount+1 {
			t.Fatalf("mirrors: expected %d, actual %d", changeCount+1, actual)
		}
	})
}
