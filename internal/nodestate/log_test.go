package nodestate

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/storage/vfs/memfs"
)

var testItems = []string{"a", "bb", "ccc", "dddd"}

// readLog returns the items of a reopened log, and the error of opening it.
func readLog(t *testing.T, fileSystem vfs.FS, nodeID string) ([]string, error) {
	log, openError := OpenLog[string](fileSystem, "/", "log", nodeID)
	items, err := log.Read(0, 100)
	require.NoError(t, err)
	return items, openError
}

func writeLog(t *testing.T, fileSystem vfs.FS) *Log[string] {
	log, err := OpenLog[string](fileSystem, "/", "log", "node")
	require.NoError(t, errors.Join(err, log.Append(0, testItems[:1]), log.Append(1, testItems[1:]), log.Sync()))
	return log
}

func TestLogKeepsItsPrefixAfterEachFlippedBit(t *testing.T) {
	fileSystem := memfs.New()
	positions := writeLog(t, fileSystem).positions
	flipEachBit(t, fileSystem, "/log", 0, slotBytes, func(offset int) {
		intactCount := 0
		for intactCount < len(testItems) && positions[intactCount+1].offset <= int64(offset) {
			intactCount++
		}
		if actual, err := readLog(t, fileSystem, "node"); !errors.Is(err, ErrDamaged) || !slices.Equal(actual, testItems[:intactCount]) {
			t.Fatalf("offset %d: expected ErrDamaged and %q, actual %v and %q", offset, testItems[:intactCount], err, actual)
		}
	})
	if actual, _ := readLog(t, fileSystem, "other"); len(actual) > 0 {
		t.Fatalf("items of another node: expected none, actual %q", actual)
	}
}

func TestLogEndsAtDamageThatALaterReadFinds(t *testing.T) {
	fileSystem := memfs.New()
	log := writeLog(t, fileSystem)
	offset := int(log.positions[2].offset)
	flipEachBit(t, fileSystem, "/log", offset, offset+1, func(int) {
		if actual, err := log.Read(1, 100); !errors.Is(err, ErrDamaged) || !slices.Equal(actual, testItems[1:2]) || log.GetCount() != 2 {
			t.Fatalf("expected ErrDamaged after one item, actual %q, count %d, error %v", actual, log.GetCount(), err)
		}
		require.NoError(t, log.Append(2, testItems[2:]))
	})
}

func TestReplacedItemsOfALogDoNotReturn(t *testing.T) {
	for _, replacement := range [][]string{nil, {"xx"}} {
		fileSystem := memfs.New()
		log := writeLog(t, fileSystem)
		if log.Append(5, replacement) == nil {
			t.Fatal("a gap was accepted")
		}
		require.NoError(t, log.Append(1, replacement))
		expected := slices.Concat(testItems[:1], replacement)
		if actual, err := readLog(t, fileSystem, "node"); err != nil || !slices.Equal(actual, expected) {
			t.Fatalf("expected %q, actual %q, error %v", expected, actual, err)
		}
	}
}

func TestLogKeepsSyncedItemsAfterAPowerLoss(t *testing.T) {
	for writeCount := range 20 {
		for seed := range uint64(10) {
			fileSystem := memfs.New()
			log, err := OpenLog[string](fileSystem, "/", "log", "node")
			require.NoError(t, err)
			fileSystem.CutPowerAfter(writeCount)
			count := 0
			for count < len(testItems) && errors.Join(log.Append(count, testItems[count:count+1]), log.Sync()) == nil {
				count++
			}
			actual, _ := readLog(t, fileSystem.Reboot(rand.New(rand.NewPCG(seed, 0))), "node")
			if len(actual) < count || !slices.Equal(actual, testItems[:len(actual)]) {
				t.Fatalf("writeCount=%d seed=%d: expected at least %q, actual %q", writeCount, seed, testItems[:count], actual)
			}
		}
	}
}
