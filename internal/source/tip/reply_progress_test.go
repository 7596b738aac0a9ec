package tip

import (
	"bytes"
	"testing"
	"testing/iotest"

	"ledgersync/internal/platform/activity"
	"ledgersync/internal/stellar/archive"
)

// A lease stops waiting for an endpoint that shows no progress, and would then halt although a page is arriving.
func TestOnlyALongReplyCountsAsProgress(t *testing.T) {
	for sizeBytes, expected := range map[int]int{1 << 10: 0, 256 << 10: 4} {
		actual := 0
		ctx := activity.WithObserver(t.Context(), func() { actual++ })
		_, err := readReply(ctx, iotest.OneByteReader(bytes.NewReader(make([]byte, sizeBytes))), new(archive.LargeInputSlot))
		if err != nil || actual != expected {
			t.Errorf("progress in %d bytes: expected %d, actual %d and error %v", sizeBytes, expected, actual, err)
		}
	}
}
