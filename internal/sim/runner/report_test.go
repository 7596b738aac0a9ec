package runner

import (
	"strings"
	"testing"
)

func TestReportClaimsOnlyTheChecksThatRan(t *testing.T) {
	for _, isChecked := range []bool{false, true} {
		var text strings.Builder
		if err := (&Report{DataChecked: isChecked}).WriteText(&text); err != nil || strings.Contains(text.String(), "equals the reference") != isChecked {
			t.Errorf("DataChecked=%v: error %v, text:\n%s", isChecked, err, text.String())
		}
	}
}
