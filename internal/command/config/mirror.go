package config

import (
	"fmt"
	"maps"
	"math"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"ledgersync/internal/source/datalake"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/sep54"
	"ledgersync/internal/wire/protocol"
)

// The flags whose values ParseMirror and ParseMetaSource read. In the file, a
// value may also be a table with the key url and the keys of the suffix.
const (
	MirrorFlag     = "mirror"
	MetaSourceFlag = "meta-source"
)

const (
	concurrencyKey        = "max_concurrency"
	clusterConcurrencyKey = "max_cluster_concurrency"
	bandwidthKey          = "max_mbit_s"
	bucketSizeKey         = "max_bucket_mb"
	trustedKey            = "trusted"
	batchKey              = "ledgers_per_batch"
	partitionKey          = "batches_per_partition"
)

// suffixPattern splits a source at the last # that starts an option. A path may contain other ones.
var suffixPattern = regexp.MustCompile(`^(.*)#((?:max_|trust|ledgers?[_-]per|batch(?:es)?[_-]per).*)$`)

// ParseMirror parses a URL or path with optional caps, as in
// https://archive.example#max_concurrency=8&max_mbit_s=100. A path becomes an
// absolute file URL. Errors contain no credentials.
func ParseMirror(text string) (protocol.MirrorConfig, error) { return parseSource(text, false) }

// ParseMetaSource is ParseMirror for a meta source, whose suffix may also have trusted=true and the layout of a lake.
func ParseMetaSource(text string) (protocol.MirrorConfig, error) { return parseSource(text, true) }

func parseSource(text string, isMetaSource bool) (protocol.MirrorConfig, error) {
	location, caps := strings.TrimSpace(text), ""
	if match := suffixPattern.FindStringSubmatch(location); match != nil {
		location, caps = match[1], match[2]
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
		if applyOption(&parsed, pair, isMetaSource) {
			continue
		}
		if isMetaSource {
			return parsed, fmt.Errorf("option %.60q is invalid, expected %s=true, %s=COUNT, %s=COUNT, %s=RATE, %s=COUNT or %s=COUNT",
				pair, trustedKey, clusterConcurrencyKey, concurrencyKey, bandwidthKey, batchKey, partitionKey)
		}
		return parsed, fmt.Errorf("cap %.60q is invalid, expected %s=COUNT, %s=COUNT or %s=RATE with a positive number, or %s=COUNT up to %d",
			pair, clusterConcurrencyKey, concurrencyKey, bandwidthKey, bucketSizeKey, archive.MaxBucketBytes>>20)
	}
	if err := sep54.NewLayout(parsed.LedgersPerBatch, parsed.BatchesPerPartition).Validate(); err != nil {
		return parsed, fmt.Errorf("%s and %s: %w", batchKey, partitionKey, err)
	}
	return parsed, nil
}

// applyOption sets the option KEY=VALUE in config, and reports whether it is valid.
func applyOption(config *protocol.MirrorConfig, pair string, isMetaSource bool) bool {
	key, value, _ := strings.Cut(pair, "=")
	number, err := strconv.ParseFloat(value, 64)
	isPositive := err == nil && number > 0 && number <= math.MaxInt32
	isCount := isPositive && number == math.Trunc(number)
	switch key {
	case batchKey:
		config.LedgersPerBatch = uint32(number)
		return isMetaSource && isCount
	case partitionKey:
		config.BatchesPerPartition = uint32(number)
		return isMetaSource && isCount
	case concurrencyKey:
		config.MaxConcurrency = int(number)
		return isCount
	case clusterConcurrencyKey:
		config.MaxClusterConcurrency = int(number)
		return isCount
	case bandwidthKey:
		config.MaxMbitPerSecond = number
		return isPositive
	case bucketSizeKey:
		config.MaxBucketMiB = int(number)
		return !isMetaSource && isCount && number <= archive.MaxBucketBytes>>20
	case trustedKey:
		config.IsTrusted = value == "true"
		return isMetaSource && (value == "true" || value == "false")
	default:
		return false
	}
}

// CheckLakeDirectory returns an error if a meta source is a local path with neither the manifest of a SEP-54 data lake nor layout options.
func CheckLakeDirectory(source protocol.MirrorConfig) error {
	parsed, err := url.Parse(source.URL)
	if err != nil || parsed.Scheme != "file" {
		return nil
	}
	if source.HasLayout() {
		return CheckMirrorDirectory(source)
	}
	data, err := os.ReadFile(filepath.Join(parsed.Path, sep54.ConfigPath))
	if err == nil {
		_, err = sep54.ParseConfig(data)
	}
	if err != nil {
		return fmt.Errorf("%s is not a SEP-54 data lake: %w; %s", parsed.Path, err, datalake.LayoutHint)
	}
	return nil
}

// formatMirror is the inverse of ParseMirror.
func formatMirror(config protocol.MirrorConfig) string {
	var caps []string
	if config.MaxConcurrency > 0 {
		caps = append(caps, concurrencyKey+"="+strconv.Itoa(config.MaxConcurrency))
	}
	if config.MaxClusterConcurrency > 0 {
		caps = append(caps, clusterConcurrencyKey+"="+strconv.Itoa(config.MaxClusterConcurrency))
	}
	if config.MaxMbitPerSecond > 0 {
		caps = append(caps, bandwidthKey+"="+strconv.FormatFloat(config.MaxMbitPerSecond, 'f', -1, 64))
	}
	if config.MaxBucketMiB > 0 {
		caps = append(caps, bucketSizeKey+"="+strconv.Itoa(config.MaxBucketMiB))
	}
	if config.IsTrusted {
		caps = append(caps, trustedKey+"=true")
	}
	if config.LedgersPerBatch > 0 {
		caps = append(caps, fmt.Sprint(batchKey, "=", config.LedgersPerBatch))
	}
	if config.BatchesPerPartition > 0 {
		caps = append(caps, fmt.Sprint(partitionKey, "=", config.BatchesPerPartition))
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
func formatMirrorTable(name string, table map[string]any) (string, error) {
	var caps []string
	for _, key := range slices.Sorted(maps.Keys(table)) {
		switch key {
		case "url":
		case concurrencyKey, clusterConcurrencyKey, bandwidthKey, bucketSizeKey, trustedKey, batchKey, partitionKey:
			caps = append(caps, fmt.Sprint(key, "=", table[key]))
		default:
			return "", fmt.Errorf("unknown keys: %q", name+"."+key)
		}
	}
	location, _ := table["url"].(string)
	if location == "" {
		return "", fmt.Errorf("a [[%s]] table has no url", name)
	}
	return joinCaps(location, caps), nil
}
