package config

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"ledgersync/internal/source/mirror"
	"ledgersync/internal/wire/protocol"
)

// MirrorFlag is the flag whose values ParseMirror reads. In the file, a value
// may also be a table with the keys url, max_concurrency and max_mbit_s.
const MirrorFlag = "mirror"

const (
	concurrencyKey = "max_concurrency"
	bandwidthKey   = "max_mbit_s"
)

// ParseMirror parses a URL or path with optional caps, as in
// https://archive.example#max_concurrency=8&max_mbit_s=100. A path becomes an
// absolute file URL. Errors contain no credentials.
func ParseMirror(text string) (protocol.MirrorConfig, error) {
	location, caps := strings.TrimSpace(text), ""
	if index := strings.LastIndex(location, "#max_"); index >= 0 {
		location, caps = location[:index], location[index+1:]
	}
	name, err := mirror.NormalizeURL(location)
	if err != nil {
		return protocol.MirrorConfig{}, err
	}
	parsed := protocol.MirrorConfig{URL: strings.ReplaceAll(location, " ", "%20")}
	if strings.HasPrefix(name, "file:") {
		parsed.URL = name
	}
	for pair := range strings.FieldsFuncSeq(caps, func(r rune) bool { return r == '&' }) {
		key, value, _ := strings.Cut(pair, "=")
		number, err := strconv.ParseFloat(value, 64)
		isPositive := err == nil && number > 0 && number <= math.MaxInt32
		switch {
		case key == concurrencyKey && isPositive && number == math.Trunc(number):
			parsed.MaxConcurrency = int(number)
		case key == bandwidthKey && isPositive:
			parsed.MaxMbitPerSecond = number
		default:
			return parsed, fmt.Errorf("cap %.60q is invalid, expected %s=COUNT or %s=RATE with a positive number", pair, concurrencyKey, bandwidthKey)
		}
	}
	return parsed, nil
}

// formatMirror is the inverse of ParseMirror.
func formatMirror(config protocol.MirrorConfig) string {
	var caps []string
	if config.MaxConcurrency > 0 {
		caps = append(caps, concurrencyKey+"="+strconv.Itoa(config.MaxConcurrency))
	}
	if config.MaxMbitPerSecond > 0 {
		caps = append(caps, bandwidthKey+"="+strconv.FormatFloat(config.MaxMbitPerSecond, 'f', -1, 64))
	}
	return joinCaps(config.URL, caps)
}

func joinCaps(location string, caps []string) string {
	if len(caps) == 0 {
		return location
	}
	return location + "#" + strings.Join(caps, "&")
}

// formatMirrorTable converts a table of the file to the text that ParseMirror reads.
func formatMirrorTable(table map[string]any) (string, error) {
	var caps []string
	for _, key := range slices.Sorted(maps.Keys(table)) {
		switch key {
		case "url":
		case concurrencyKey, bandwidthKey:
			caps = append(caps, fmt.Sprint(key, "=", table[key]))
		default:
			return "", fmt.Errorf("unknown keys: %q", MirrorFlag+"."+key)
		}
	}
	location, _ := table["url"].(string)
	if location == "" {
		return "", fmt.Errorf("a [[%s]] table has no url", MirrorFlag)
	}
	return joinCaps(location, caps), nil
}
