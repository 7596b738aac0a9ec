package coordinator

import (
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// prefixChecksum is the chain.ComputeDigestChecksum of the first count settled digests. The stores connect
// with nearly equal counts, so each comparison reads only the difference from the last one.
type prefixChecksum struct {
	count int
	sum   uint64
}

// computeChecksum returns that of digests[:count]. digests and those of each earlier call must be prefixes of one list.
func (c *prefixChecksum) computeChecksum(digests []chain.Hash, count int) uint64 {
	if c.count > len(digests) {
		*c = prefixChecksum{}
	}
	if count >= c.count {
		c.sum += chain.ComputeDigestChecksum(digests[c.count:count])
	} else {
		c.sum -= chain.ComputeDigestChecksum(digests[count:c.count])
	}
	c.count = count
	return c.sum
}

// digestSender makes the checkpoint digests of one store equal to the stitched ones.
type digestSender struct {
	stitchedChecksum *prefixChecksum // shared by all senders
	// initialCount and initialChecksum describe the digests with which the store connected.
	initialCount    int
	initialChecksum uint64
	isCompared      bool

	reportedCount, sentCount int
}

func (d *digestSender) applyReport(report *protocol.StoreReport) {
	if report.Hello != nil {
		d.initialCount, d.initialChecksum = report.DigestCount, report.DigestChecksum
	}
	if report.DigestCount < d.reportedCount {
		d.sentCount = min(d.sentCount, report.DigestCount)
	}
	d.reportedCount = report.DigestCount
}

// fillCommand adds the next batch of digests to command, and reports whether more remain. Unless isComplete,
// the leader has yet to stitch reported ledgers again, so the store may know more and keeps what it has.
func (d *digestSender) fillCommand(command *protocol.StoreCommand, digests []chain.Hash, isComplete bool) (hasMore bool) {
	if !d.isCompared {
		if d.initialCount > len(digests) && !isComplete {
			return false
		}
		d.isCompared = true
		if d.initialCount <= len(digests) && d.stitchedChecksum.computeChecksum(digests, d.initialCount) == d.initialChecksum {
			d.sentCount = d.initialCount
		}
	}
	if start := d.sentCount; start < len(digests) {
		d.sentCount = min(len(digests), start+protocol.MaxBatchItems)
		command.DigestStart, command.Digests = start, digests[start:d.sentCount]
	}
	return d.sentCount < len(digests)
}
