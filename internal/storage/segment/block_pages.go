package segment

import (
	"slices"
	"sync"

	"ledgersync/internal/platform/wait"
)

// blockPages is a stored block, of which only the loaded pages are valid.
type blockPages struct {
	reader       *Reader
	block        extent
	content      []byte
	isPageLoaded []bool
	// prefetchedBytes is the size of the start of the block for which the disk has been asked.
	prefetchedBytes int64
}

// reset makes p a block without loaded pages.
func (p *blockPages) reset(reader *Reader, block extent) {
	*p = blockPages{
		reader: reader, block: block, content: slices.Grow(p.content[:0], int(block.sizeBytes))[:block.sizeBytes],
		isPageLoaded: append(p.isPageLoaded[:0], make([]bool, block.sizeBytes/pagePayloadBytes+2)...),
	}
}

// Load implements ledgercodec.Loader. It reads each run of missing pages at once.
func (p *blockPages) Load(start, end int) error {
	shift := int(p.block.offset % pagePayloadBytes)
	for page, last := (start+shift)/pagePayloadBytes, (end-1+shift)/pagePayloadBytes; page <= last && start < end; page++ {
		first := page
		for page <= last && !p.isPageLoaded[page] {
			page++
		}
		if first == page {
			continue
		}
		from, to := max(first*pagePayloadBytes-shift, 0), min(page*pagePayloadBytes-shift, len(p.content))
		if _, err := p.reader.pages.ReadAt(p.content[from:to], p.block.offset+int64(from)); err != nil {
			return err
		}
		for ; first < page; first++ {
			p.isPageLoaded[first] = true
		}
	}
	return nil
}

// prefetch starts the disk reads of the first sizeBytes. An excerpt reads about a dozen pages, each of which names
// the next. So the disk is asked for all that it may need at once, while the process copies only those that it does.
func (p *blockPages) prefetch(sizeBytes int64) {
	if sizeBytes > p.prefetchedBytes {
		p.reader.prefetchExtent(extent{offset: p.block.offset + p.prefetchedBytes, sizeBytes: sizeBytes - p.prefetchedBytes})
		p.prefetchedBytes = sizeBytes
	}
}

// maxCachedBlockBytes exceeds a block of usual ledgers.
const maxCachedBlockBytes = 1 << 20

// BlockCache keeps the pages that recent excerpts have read. A page of an account's history reads
// neighboring ledgers, which share most of theirs. It is safe for concurrent use.
type BlockCache struct {
	mutex    sync.Mutex
	blocks   []cachedBlock
	useCount uint64
}

type cachedBlock struct {
	// BlockCache.mutex guards these.
	reader    *Reader
	block     extent
	userCount int
	lastUse   uint64

	mutex wait.Mutex // held during a read
	pages blockPages
}

// NewBlockCache returns a cache that holds at most capacityBytes.
func NewBlockCache(capacityBytes int64) *BlockCache {
	const maxBlockCount = 128 // A search is linear.
	return &BlockCache{blocks: make([]cachedBlock, min(capacityBytes/maxCachedBlockBytes, maxBlockCount))}
}

// Clear makes the next reads go to the files.
func (c *BlockCache) Clear() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range c.blocks {
		c.blocks[index].reader = nil
	}
}

// acquire returns the locked element for a block, or nil if it is too large or all are in use. A nil c is allowed.
func (c *BlockCache) acquire(reader *Reader, block extent) *cachedBlock {
	if c == nil || block.sizeBytes > maxCachedBlockBytes {
		return nil
	}
	c.mutex.Lock()
	var selected *cachedBlock
	for index := range c.blocks {
		if current := &c.blocks[index]; current.reader == reader && current.block == block {
			selected = current
			break
		} else if current.userCount == 0 && (selected == nil || current.lastUse < selected.lastUse) {
			selected = current
		}
	}
	if selected != nil {
		if selected.reader != reader || selected.block != block {
			selected.pages.reader = nil // It has no user.
		}
		c.useCount++
		selected.userCount++
		selected.reader, selected.block, selected.lastUse = reader, block, c.useCount
	}
	c.mutex.Unlock()
	if selected == nil {
		return nil
	}
	if selected.mutex.Lock(); selected.pages.reader == nil {
		selected.pages.reset(reader, block)
	}
	return selected
}

func (c *BlockCache) release(cached *cachedBlock) {
	cached.mutex.Unlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cached.userCount--
}
