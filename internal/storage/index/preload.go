package index

import (
	"cmp"
	"context"
	"slices"
)

// Preload reads up to limitBytes of filters and fences into the page cache. A
// search probes the filter of every run in sequence, so without them it waits
// for the disk once for each run. Small runs go first, since they save as many
// reads for fewer bytes. It has one read in flight, and leaves errors to searches.
func (x *Index) Preload(ctx context.Context, limitBytes int64) {
	snapshot := x.Acquire()
	defer snapshot.Release()
	var buffer []byte
	compareSizes := func(a, b runView) int { return cmp.Compare(a.sizeBytes, b.sizeBytes) }
	for _, current := range slices.SortedFunc(slices.Values(snapshot.runs), compareSizes) {
		for i := 0; current.file != nil && i < len(current.partitions); i++ {
			row := &current.partitions[i]
			sizeBytes := row.getFenceBytes() + int(row.filterLineCount)*filterLineBytes
			if limitBytes -= int64(sizeBytes); limitBytes < 0 || ctx.Err() != nil {
				return
			}
			_, _ = current.readBytes(&buffer, row.fenceOffset, sizeBytes)
		}
	}
}
