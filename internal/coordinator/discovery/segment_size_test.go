package discovery

import (
	"os"
	"testing"
	"time"

	"ledgersync/internal/source/clonesource"
)

func TestSizeSearchHaltsOnDefiniteAnswersOrAfterTheTimeout(t *testing.T) {
	cases := map[error]bool{nil: false, os.ErrDeadlineExceeded: false, os.ErrNotExist: true, clonesource.ErrWrongData: true}
	for err, isDefinite := range cases {
		search := backupSizeSearch{startTime: time.Now().Add(-time.Minute)}
		if index := search.addSource("s3://backup"); err != nil {
			search.recordFailure(index, err)
		}
		if failure := search.getFailure(time.Hour); failure.Err == nil || (failure.Block != nil) != isDefinite {
			t.Errorf("error %v before the timeout: expected a failure with block=%t, actual %+v", err, isDefinite, failure)
		}
		if search.getFailure(time.Second).Block == nil {
			t.Errorf("error %v after the timeout: expected a block, actual none", err)
		}
	}
}
