package generator

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
)

const maxShardCount = 1000

// Shard is one of Count shares of an archive. The zero value is the whole archive. It implements pflag.Value.
type Shard struct {
	Index int `json:"index"`
	Count int `json:"count"`
}

// isHeldByEveryShard reports whether path names a state file or the manifest of the lake, which are small.
func isHeldByEveryShard(path string) bool { return strings.HasSuffix(path, ".json") }

// FindOwner returns the index of a shard that holds the file that a mirror serves at path.
func (s Shard) FindOwner(path string) int {
	if s.Count == 0 || isHeldByEveryShard(path) {
		return s.Index
	}
	// The upper bits are independent of the files that a mirror's missing_shard selects.
	return int(xxhash.Sum64String(path) >> 32 % uint64(s.Count))
}

func (s *Shard) String() string {
	if s.Count == 0 {
		return ""
	}
	return fmt.Sprintf("%d/%d", s.Index, s.Count)
}

// Set parses INDEX/COUNT.
func (s *Shard) Set(text string) error {
	indexText, countText, _ := strings.Cut(text, "/")
	index, indexErr := strconv.Atoi(indexText)
	count, countErr := strconv.Atoi(countText)
	if indexErr != nil || countErr != nil || index < 0 || index >= count || count > maxShardCount {
		return fmt.Errorf("expected INDEX/COUNT with 0 <= INDEX < COUNT <= %d", maxShardCount)
	}
	*s = Shard{Index: index, Count: count}
	return nil
}

// Type names the syntax in help texts.
func (*Shard) Type() string { return "INDEX/COUNT" }

// CheckComplete returns an error if the directory holds only a shard and archiveURL, which would supply the rest, is empty.
func (m *Manifest) CheckComplete(archiveURL string) error {
	if m.Shard.Count > 1 && archiveURL == "" {
		return fmt.Errorf("the directory holds only shard %s of the archive; sim network and sim check take the rest from --archive-url", &m.Shard)
	}
	return nil
}
