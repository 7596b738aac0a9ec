package query

import (
	"strings"
	"testing"
	"time"
)

func TestParsePeriod(t *testing.T) {
	for period, spellings := range map[[2]string][]string{
		{"2015-10-01T00:20:00Z", "2015-10-01T00:20:00.999999999Z"}: {
			"2015-10-01T00:20:00Z", "2015-10-01t00:20:00z", "2015-10-01 00:20:00+00", "2015-10-01 02:20:00+0200",
			"2015-10-01T02:20:00+02:00", "2015-10-01T02:20:00 02:00", "2015-10-01 02:20:00  0200", "2015-10-01 02:20:00 +02:00",
			"2015-09-30 18:50:00-05:30", "2015-09-30T19:20:00\u221205",
			" \t2015-10-01 00:20:00 UTC\r\n", "\u00a02015-10-01\u00a00:20Z", `"2015-10-01T00:20Z"`,
			"2015-10-01 02:20:00 +0200 CEST", "2015-10-01 02:20 UTC+2",
			"20151001T002000Z", "20151001T022000+0200", "2015/10/1 00:20:00 GMT",
			"Thu, 01 Oct 2015 00:20:00 GMT", "Thu Oct  1 00:20:00 UTC 2015",
			"Thu Oct  1 12:20:00 AM UTC 2015", "Thu Oct 1 02:20:00 2015 +0200",
			"Thu Oct 01 2015 02:20:00 GMT+0200 (Central European Summer Time)",
			"October 1, 2015, 12:20 am UTC", "September 30, 2015 7:20 PM -05:00",
		},
		{"2015-10-01T00:20:00.25Z", "2015-10-01T00:20:00.25Z"}: {
			"2015-10-01 00:20:00.250000+00", "2015-10-01T00:20:00,25Z", "20151001T002000.25Z",
		},
		{"2015-10-01T00:00:00Z", "2015-10-01T23:59:59.999999999Z"}: {
			"2015-10-01", " 2015-10-1 ", "2015/10/01", "2015-10-01 UTC", "1 Oct 2015", "Oct 1, 2015",
		},
		{"2015-09-30T22:00:00Z", "2015-10-01T21:59:59.999999999Z"}: {"2015-10-01+02:00"},
	} {
		for _, text := range spellings {
			first, last, err := parsePeriod(text)
			if actual := [2]string{first.UTC().Format(time.RFC3339Nano), last.UTC().Format(time.RFC3339Nano)}; err != nil || actual != period {
				t.Errorf("%q: expected %s, actual %s, error %v", text, period, actual, err)
			}
		}
	}
}

func TestParsePeriodRefusesWhatIsAmbiguous(t *testing.T) {
	for expected, texts := range map[string][]string{
		"no known time zone": {
			"2015-10-01 00:20:00", "2015-10-01T00:20", "2015-10-01 00:20:00 CST", "Thu Oct 1 00:20:00 2015", "2015-10-01 00:20:00+02:60",
		},
		"no valid date": {"2015-02-30", "2015-13-01", "2015-10-01T25:00:00Z", "2015-10-01 13:00 PM UTC", "1 Okt 2015"},
		"RFC 3339": {
			"", "yesterday", "01/10/2015", "1.10.2015", "20151001", "1443658800", "2015-10",
			"2015-10-01 02", "2015-10-01-02", "2015-10-01T00:20:00+24",
		},
	} {
		for _, text := range texts {
			if first, _, err := parsePeriod(text); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("%q: expected an error with %q, actual %s, error %v", text, expected, first, err)
			}
		}
	}
}
