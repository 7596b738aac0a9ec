package statustext

import (
	"regexp"
	"strings"
	"testing"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

func TestStatusSeparatesTheWatermarkFromTheSyncedLedger(t *testing.T) {
	for expected, gaps := range map[string][]chain.Range{"255": nil, "none": {{First: 1, Last: 63}}} {
		var actual strings.Builder
		err := WriteStatus(&actual, &protocol.Status{Watermark: 255, UnavailableRanges: gaps, Voters: []string{"coordinator c", "store s"}})
		pattern := regexp.MustCompile(`(?s)voters +coordinator c, store s\n.*watermark +255 .*synced ledger +` + expected)
		if err != nil || !pattern.MatchString(actual.String()) {
			t.Errorf("expected %s, actual error %v and:\n%s", pattern, err, &actual)
		}
	}
}

func TestStatusRepeatsNoRoleAndCountsOneGroupInTheSingular(t *testing.T) {
	voters := []string{"coordinator coordinator-0", "store store-1", "store a", "store coordinator-2"}
	for groupCount, expected := range map[int]string{1: "1 replica group", 2: "2 replica groups"} {
		var actual strings.Builder
		err := WriteStatus(&actual, &protocol.Status{Voters: voters, Placement: protocol.PlacementStatus{Groups: groupCount}})
		pattern := regexp.MustCompile(`voters +coordinator-0, store-1, store a, store coordinator-2\nplacement +` + expected + `\n`)
		if err != nil || !pattern.MatchString(actual.String()) {
			t.Errorf("expected %s, actual error %v and:\n%s", pattern, err, &actual)
		}
	}
}
