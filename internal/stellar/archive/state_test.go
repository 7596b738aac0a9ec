package archive_test

import (
	"runtime"
	"strings"
	"testing"

	"ledgersync/internal/stellar/archive"
)

func TestStateFileWithManyLevelsIsRejectedInLittleMemory(t *testing.T) {
	for _, field := range []string{"currentBuckets", "hotArchiveBuckets"} {
		data := []byte(`{"version":2,"` + field + `":[` + strings.Repeat("{},", 300_000) + "{}]}")
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := archive.ParseState(data)
		runtime.ReadMemStats(&after)
		if allocatedBytes := after.TotalAlloc - before.TotalAlloc; err == nil || allocatedBytes > 32<<20 {
			t.Errorf("%s: expected an error within 32 MiB, actual %v after %d bytes", field, err, allocatedBytes)
		}
	}
}
