package worker

import (
	"testing"
	"time"
)

func TestUploadWindowFollowsTheDurationOfUploads(t *testing.T) {
	window := &uploadWindow{size: initialUploadWindow}
	var uploads []<-chan struct{}
	for range 200 {
		uploads = append(uploads, window.enqueue())
	}
	finishedCount := 0
	for _, step := range []struct {
		duration        time.Duration
		count, expected int
	}{{0, 0, initialUploadWindow}, {time.Millisecond, 50, maxUploadWindow}, {2 * slowUploadDuration, 50, minUploadWindow}, {time.Millisecond, 2, minUploadWindow + 2}} {
		for range step.count {
			window.finish(step.duration)
		}
		finishedCount += step.count
		for index, admitted := range uploads {
			isAdmitted := false
			select {
			case <-admitted:
				isAdmitted = true
			default:
			}
			if isAdmitted != (index < finishedCount+step.expected) {
				t.Fatalf("after %d uploads: expected %d running, but upload %d has admission %v", finishedCount, step.expected, index, isAdmitted)
			}
		}
	}
}
