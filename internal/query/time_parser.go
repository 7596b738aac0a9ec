package query

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// The patterns apply to upper-case text with single spaces.
var (
	weekdayPattern = regexp.MustCompile(`^(?:MON|TUE|WED|THU|FRI|SAT|SUN)[A-Z]*,? `)
	// unixDatePattern is the output of date(1) and git, which has the year after the time of day.
	unixDatePattern = regexp.MustCompile(`^([A-Z]{3} \d\d?) (\d\d:[\d:]+(?: [A-Z]+)*) (\d{4})\b`)
	// basicPattern is the basic format of ISO 8601. A date alone could be a ledger number, so it needs the time of day.
	basicPattern = regexp.MustCompile(`^(\d{4})(\d\d)(\d\d)T(\d\d)(\d\d)(\d\d)`)
	// timePattern separates the date, the hour, minute, second, fraction and AM or PM, and the time zone.
	timePattern = regexp.MustCompile(`^(\d{4}[-/.]\d\d?[-/.]\d\d?|\d\d? [A-Z]+,? \d{4}|[A-Z]+ \d\d?,? \d{4})` +
		`(?:(?:T|_|,? )(\d\d?):(\d\d)(?::(\d\d)([.,]\d+)?)?(?: ?([AP]M))?)?(.*)$`)
	// zonePattern takes a space for a plus, as a query string decodes it. A name may follow an offset, as Go and JavaScript print it.
	zonePattern = regexp.MustCompile(`^(?: ?(?:Z|UTC|GMT))?(?:( ?[-+]| )(\d\d?)(?::?([0-5]\d))?(?: [A-Z]{3,5}| \([A-Z ]+\))?)?$`)

	dateLayouts = []string{"2006-1-2", "2006/1/2", "2006.1.2", "2 Jan 2006", "2 January 2006", "Jan 2 2006", "January 2 2006"}

	errTimeSyntax = errors.New("expected an RFC 3339 time such as 2024-01-31T23:59:59Z, or a date such as 2024-01-31")
)

// parsePeriod returns the first and last instant that text denotes: a whole day for a date, which is in UTC
// unless it has a zone, a whole second for a time without a fraction, and otherwise one instant.
func parsePeriod(text string) (first, last time.Time, err error) {
	text = strings.Join(strings.Fields(strings.ToUpper(strings.ReplaceAll(text, "\u2212", "-"))), " ")
	text = unixDatePattern.ReplaceAllString(weekdayPattern.ReplaceAllString(strings.Trim(text, `"'`), ""), "$1 $3 $2")
	match := timePattern.FindStringSubmatch(basicPattern.ReplaceAllString(text, "$1-$2-${3}T$4:$5:$6"))
	if match == nil {
		return first, last, errTimeSyntax
	}
	date, hour, minute, second, fraction, meridiem, zoneText := match[1], match[2], match[3], match[4], match[5], match[6], match[7]
	zone, err := parseZone(zoneText, hour != "")
	if err != nil {
		return first, last, err
	}
	clock := fmt.Sprintf(" %s:%s:%s%s%s", cmp.Or(hour, "0"), cmp.Or(minute, "00"), cmp.Or(second, "00"), fraction, meridiem)
	clockLayout := " 15:04:05"
	if meridiem != "" {
		clockLayout = " 3:04:05PM"
	}
	for _, dateLayout := range dateLayouts {
		first, err = time.ParseInLocation(dateLayout+clockLayout, strings.ReplaceAll(date, ",", "")+clock, zone)
		switch {
		case err != nil:
		case hour == "":
			return first, first.Add(24*time.Hour - time.Nanosecond), nil
		case fraction == "":
			return first, first.Add(time.Second - time.Nanosecond), nil
		default:
			return first, first, nil
		}
	}
	return first, last, fmt.Errorf("which is no valid date or time; %w", errTimeSyntax)
}

// parseZone reads what follows a date or a time of day. The latter is ambiguous without a zone.
func parseZone(text string, hasTimeOfDay bool) (*time.Location, error) {
	match := zonePattern.FindStringSubmatch(text)
	if hasTimeOfDay && (text == "" || match == nil) {
		return nil, errors.New("which has no known time zone; end it with UTC or with an offset such as +02:00")
	}
	if match == nil {
		return nil, errTimeSyntax
	}
	sign := strings.TrimSpace(match[1])
	hours, _ := strconv.Atoi(match[2]) // 0 if absent
	minutes, _ := strconv.Atoi(match[3])
	// Directly after a date, a number that has no plus could be a time of day.
	if hours > 23 || (!hasTimeOfDay && match[2] != "" && sign != "+") {
		return nil, errTimeSyntax
	}
	offsetSeconds := 3600*hours + 60*minutes
	if sign == "-" {
		offsetSeconds = -offsetSeconds
	}
	return time.FixedZone("", offsetSeconds), nil
}
