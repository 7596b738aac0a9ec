package bucketlist

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFilterInPartsEqualsTheWholeFilter(t *testing.T) {
	var changes []Change
	for number := range 40_000 { // Their slots fill several blocks.
		changes = append(changes, Change{Live, newAccountEntry(number, 1)})
	}
	source := buildTestBucket(t, changes...)
	defer source.Release()
	var expected filter
	for _, maxFilterBytes := range []int{0, 8 << 10, 30_000} {
		output, err := newFileBuilder(openTestDirectory(t, DirectoryOptions{MaxFilterBytes: maxFilterBytes}), 19, source.getSizeBytes(), len(changes))
		require.NoError(t, err)
		defer output.close()
		if actual := 8 * len(output.writer.filterPart); maxFilterBytes > 0 && actual > maxFilterBytes {
			t.Errorf("memory of the filter: expected at most %d bytes, actual %d", maxFilterBytes, actual)
		}
		output.appendRun(source, 0, len(changes))
		written, err := output.finish()
		require.NoError(t, err)
		defer written.Release()
		if require.NoError(t, written.file.verify()); expected == nil {
			expected = written.filter
		}
		if len(expected) == 0 || !slices.Equal(expected, written.filter) {
			t.Errorf("MaxFilterBytes=%d gives another filter, of %d words instead of %d", maxFilterBytes, len(written.filter), len(expected))
		}
	}
}
