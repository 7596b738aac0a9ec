package segment

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ledgersync/internal/platform/wait"
)

// maxCachedReadTime exceeds a read of a few pages from the page cache, and is less than one from a disk.
const maxCachedReadTime = 80 * time.Microsecond

// blockPages is a stored block, of which only the loaded pages are valid.
//
// An excerpt needs about a dozen pages, each of which names the next. From the page cache they are cheapest one by one.
// A disk would be waited for a dozen times, so after one slow read the next gets all that the excerpt may need.
//
// Copies share content and isPageLoaded. They may be used concurrently if they have loadMutex, since a loaded page is never written again.
type blockPages struct {
	reader       *Reader
	block        extent
	content      []byte
	isPageLoaded []atomic.Bool
	loadMutex    *wait.Mutex // held during a read of the file; nil if the pages are not shared
	shiftBytes   int         // the offset of the block in its first page
	// neededBytes is the size of the start of the block that the present excerpt may need.
	neededBytes int
	isSlow      bool // whether the latest read took longer than maxCachedReadTime
}

// reset makes p a block without loaded pages.
func (p *blockPages) reset(reader *Reader, block extent) {
	*p = blockPages{
		reader: reader, block: block, content: slices.Grow(p.content[:0], int(block.sizeBytes))[:block.sizeBytes],
		isPageLoaded: append(p.isPageLoaded[:0], make([]atomic.Bool, block.sizeBytes/pagePayloadBytes+2)...),
		shiftBytes:   int(block.offset % pagePayloadBytes),
	}
}

// findMissingPages returns the first and the last missing page with a byte from start to end. If there is none, first > last.
func (p *blockPages) findMissingPages(start, end int) (first, last int) {
	first, last = int(uint32(start+p.shiftBytes)/pagePayloadBytes), int(uint32(end-1+p.shiftBytes)/pagePayloadBytes)
	for first <= last && p.isPageLoaded[first].Load() {
		first++
	}
	for first < last && p.isPageLoaded[last].Load() {
		last--
	}
	return first, last
}

// Load implements ledgercodec.Loader, with at most one read.
func (p *blockPages) Load(start, end int) error {
	if start >= end {
		return nil
	}
	if first, last := p.findMissingPages(start, end); first > last {
		return nil
	}
	return p.readMissingPages(start, end)
}

func (p *blockPages) readMissingPages(start, end int) error {
	if p.loadMutex != nil {
		p.loadMutex.Lock()
		defer p.loadMutex.Unlock()
	}
	first, last := p.findMissingPages(start, end)
	if first > last { // Another copy has loaded them meanwhile.
		return nil
	} else if p.isSlow {
		first, last = p.findMissingPages(0, max(end, p.neededBytes))
	}
	shift, startTime := p.shiftBytes, time.Now()
	from, to := max(first*pagePayloadBytes-shift, 0), min((last+1)*pagePayloadBytes-shift, len(p.content))
	if _, err := p.reader.pages.readExcept(p.content[from:to], p.block.offset+int64(from), p.isPageLoaded[first:]); err != nil {
		return err
	}
	p.isSlow = time.Since(startTime) > maxCachedReadTime
	for ; first <= last; first++ {
		p.isPageLoaded[first].Store(true)
	}
	return nil
}

// maxCachedBlockBytes exceeds a block of usual ledgers.
const maxCachedBlockBytes = 1 << 20

// BlockCache keeps the pages that recent excerpts have read. A page of an account's history reads
// neighboring ledgers, which share most of theirs. It is safe for concurrent use, and excerpts of one block are decoded in parallel.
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

	mutex wait.Mutex // held while pages is reset or loaded
	pages blockPages
}

// NewBlockCache returns a cache that holds at most capacityBytes.
func NewBlockCache(capacityBytes int64) *BlockCache {
	const maxBlockCount = 128 // A search is linear.
	return &BlockCache{blocks: make([]cachedBlock, min(capacityBytes/maxCachedBlockBytes, maxBlockCount))}
}

// acquire returns the element for a block, or nil if it is too large or all are in use. A nil c is allowed.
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
	selected.mutex.Lock()
	defer selected.mutex.Unlock()
	if selected.pages.reader == nil {
		selected.pages.reset(reader, block)
		selected.pages.loadMutex = &selected.mutex
	}
	return selected
}

func (c *BlockCache) release(cached *cachedBlock) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cached.userCount--
}
