package chain

import (
	"encoding/json"
	"os"
	"sort"
)

// derivedSize is the segment size that stands for derivedStarts, if they are set.
const derivedSize SegmentSize = 4096

// derivedStarts holds the first ledger of each segment, from the file $EXPERIMENT_BOUNDARIES.
var derivedStarts = func() (starts []Sequence) {
	if path := os.Getenv("EXPERIMENT_BOUNDARIES"); path != "" {
		content, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(content, &starts)
		}
		if err != nil {
			panic(err)
		}
	}
	return starts
}()

func getDerivedIndex(sequence Sequence) int {
	return sort.Search(len(derivedStarts), func(index int) bool { return derivedStarts[index] > sequence }) - 1
}

func getDerivedStart(index int) Sequence {
	last := len(derivedStarts) - 1
	return derivedStarts[max(0, min(index, last))] + Sequence(max(0, index-last))*Sequence(derivedSize)
}
