package worker

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestPersistingProblemKeepsTheTimeOfItsFirstOccurrence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var problems problemSet
		for range 2 { // The second series starts after the first has expired.
			startTime := time.Now()
			for _, reason := range []string{"port 1", "port 2", "port 3"} {
				problems.raiseProblem(problemNetwork, errors.New(reason))
				time.Sleep(problemNetwork.lifetime * 3 / 4)
				actual := problems.listProblems()
				if len(actual) != 1 || !actual[0].Time.Equal(startTime) || actual[0].Message != problemNetwork.name+": "+reason {
					t.Fatalf("expected %q since %v, actual %+v", reason, startTime, actual)
				}
			}
			time.Sleep(problemNetwork.lifetime)
			requireEqual(t, "problems after the lifetime", 0, len(problems.listProblems()))
		}
	})
}
