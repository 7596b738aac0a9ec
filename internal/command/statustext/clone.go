package statustext

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"

	"ledgersync/internal/wire/protocol"
)

// formatClone returns the sources and the rate of a clone.
func formatClone(clone *protocol.CloneStatus) string {
	text := fmt.Sprintf("from %s at %s/s", Sanitize(strings.Join(clone.Sources, " and ")), humanize.Bytes(uint64(clone.BytesPerSecond)))
	if clone.SourceSyncing {
		text += "; the source is still syncing, at ledger " + formatCount(clone.SourceLedger)
	}
	return text
}
