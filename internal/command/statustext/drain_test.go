package statustext

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

func TestWaitForADrainEndsOnlyWhenTheStoreMayBeStopped(t *testing.T) {
	draining := &protocol.Status{Stores: []protocol.StoreStatus{{Name: "a"}, {Name: "b", Draining: true}}}
	voting := &protocol.Status{Voters: []string{"store a", "store b"}}
	unavailable := &protocol.Status{UnavailableRanges: []chain.Range{{First: 1, Last: 63}}}
	drained := &protocol.Status{Stores: []protocol.StoreStatus{{Name: "a"}}, Voters: []string{"store a"}}
	cancelled := &protocol.Status{Stores: []protocol.StoreStatus{{Name: "b"}}}
	for name, test := range map[string]struct {
		replies       []*protocol.Status // nil is an error, and the last one repeats
		expectedError string
	}{
		"completion after a failover": {[]*protocol.Status{draining, nil, voting, unavailable, drained}, ""},
		"cancellation":                {[]*protocol.Status{draining, cancelled}, "store b was cancelled"},
		"timeout while draining":      {[]*protocol.Status{draining}, "store b is draining"},
		"timeout with a vote":         {[]*protocol.Status{voting}, "store b still has a vote"},
		"timeout with the last copy":  {[]*protocol.Status{unavailable}, "a drained store may hold"},
		"timeout without a leader":    {[]*protocol.Status{draining, nil}, "no leader"},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			pollCount := 0
			err := WaitUntilDrained(ctx, []string{"b", "c"}, func(context.Context) (*protocol.Status, error) {
				pollCount++
				if status := test.replies[min(pollCount, len(test.replies))-1]; status != nil {
					return status, nil
				}
				return nil, errors.New("no leader")
			}, io.Discard)
			isExpected := (err == nil) == (test.expectedError == "") && (err == nil || strings.Contains(err.Error(), test.expectedError))
			if !isExpected || pollCount < len(test.replies) {
				t.Errorf("%s: expected the error %q after %d polls, actual %v after %d", name, test.expectedError, len(test.replies), err, pollCount)
			}
		})
	}
}
