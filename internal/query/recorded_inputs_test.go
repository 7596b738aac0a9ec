package query

import (
	"context"
	"testing"
	"time"
)

func TestRepeatedPageEndsWhereTheFirstDid(t *testing.T) {
	inputs := new(recordedInputs)
	ctx := context.WithValue(t.Context(), attemptKey{}, &attempt{inputs: inputs})
	// countItems returns the size of a page of at most 10 items, whose deadline passes after lateCount of them.
	countItems := func(isReplaying bool, lateCount int) (itemCount int) {
		inputs.rewind(isReplaying)
		for itemCount < 10 && !isPageExpired(ctx, time.Now().Add(time.Duration(lateCount-itemCount)*time.Hour)) {
			itemCount++
		}
		return itemCount
	}
	for _, expected := range []int{4, 10} {
		for index, actual := range []int{countItems(false, expected), countItems(true, 1), countItems(true, 100)} {
			if actual != expected {
				t.Errorf("attempt %d: expected %d items, actual %d", index, expected, actual)
			}
		}
	}
}
