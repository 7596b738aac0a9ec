package bucketlist

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"runtime/debug"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// ErrFalseMerge reports a state file that names a wrong output for a pending merge.
var ErrFalseMerge = errors.New("false pending merge")

var errLargerThanInputs = errors.New("it is larger than the inputs")

// MergeChecker compares the outputs that one state file names with the buckets that its header proves. It executes no ledger.
type MergeChecker struct {
	directory *Directory
	state     *archive.State
	fetch     FetchFunc
	loaded    bucketSet
}

// NewMergeChecker returns a checker, which the caller closes. With a nil directory, every bucket stays in memory.
func NewMergeChecker(directory *Directory, state *archive.State, fetch FetchFunc) *MergeChecker {
	return &MergeChecker{directory, state, fetch, bucketSet{}}
}

// Close releases the buckets.
func (c *MergeChecker) Close() { c.loaded.release() }

// listBuckets returns the curr and snap of the first levelCount levels.
func listBuckets(levels *archive.Levels, levelCount int) (hashes []chain.Hash) {
	for index := range levelCount {
		hashes = append(hashes, levels[index].Curr, levels[index].Snap)
	}
	return hashes
}

// LoadInputs fetches, in parallel, what CheckOutput needs for the levels up to lastIndex, apart from the outputs.
func (c *MergeChecker) LoadInputs(ctx context.Context, lastIndex int) error {
	return c.loaded.load(ctx, c.directory, append(listBuckets(&c.state.Levels, lastIndex), c.getOlderInput(lastIndex)), c.fetch)
}

func (c *MergeChecker) getOlderInput(index int) chain.Hash {
	if mergesWithEmptyCurr(c.state.CurrentLedger, index) {
		return chain.Hash{}
	}
	return c.state.Levels[index].Curr
}

func (c *MergeChecker) describeMerge(index int) merge {
	return merge{older: c.loaded[c.getOlderInput(index)], newer: c.loaded[c.state.Levels[index-1].Snap], dropDead: index == LevelCount-1}
}

// RecomputeOutput runs the merge into the level with index again. before is the levels
// of the first of GetProofCheckpoints. The error matches ErrFalseMerge if the state names another output.
func (c *MergeChecker) RecomputeOutput(ctx context.Context, index int, before *archive.Levels) error {
	shadows := listBuckets(before, index-1)
	if err := c.loaded.load(ctx, c.directory, append(shadows, c.getOlderInput(index), c.state.Levels[index-1].Snap), c.fetch); err != nil {
		return err
	}
	description := c.describeMerge(index)
	for _, hash := range shadows {
		if !hash.IsZero() {
			description.shadows = append(description.shadows, c.loaded[hash])
		}
	}
	output, err := description.run(c.directory, nil)
	if err != nil {
		return err
	}
	defer output.Release()
	return CompareOutputs(index, output.Hash(), c.state.Levels[index].Next.Output)
}

// CompareOutputs returns an error that matches ErrFalseMerge if the outputs of the merge into the level with index differ.
func CompareOutputs(index int, expected, actual chain.Hash) error {
	if actual != expected {
		return fmt.Errorf("%w of level %d: expected output %s, actual %s", ErrFalseMerge, index, expected, actual)
	}
	return nil
}

// CheckOutput is RecomputeOutput without the shadows, which the newer levels of the state have absorbed. It requires that the
// output is the merge of its inputs, less some entries that those levels supersede.
// isExact is false if an entry was superseded again after the merge began, since only replay then shows whether it was shadowed.
func (c *MergeChecker) CheckOutput(ctx context.Context, index int) (isExact bool, err error) {
	if err := c.LoadInputs(ctx, index); err != nil {
		return false, err
	}
	description := c.describeMerge(index)
	if !HasShadows(description.newer.getVersion()) {
		return true, nil // A reader restarts this merge, and ignores any output.
	}
	unshadowed, err := description.run(c.directory, nil)
	if err != nil {
		return false, err
	}
	defer unshadowed.Release()
	hash := c.state.Levels[index].Next.Output
	if index == 1 { // It has no shadows.
		return true, CompareOutputs(index, unshadowed.Hash(), hash)
	}
	if err := c.loadOutput(ctx, index, unshadowed.getSizeBytes()+maxMetadataSizeBytes); err != nil {
		return false, err
	}
	comparison := c.newComparison(index, description.getOutputVersion())
	defer recoverFault(debug.SetPanicOnFault(true), &err, description.verifyFiles)
	if fault := comparison.compare(unshadowed, c.loaded[hash]); fault != "" {
		return false, c.newFalseMergeError(index, fault)
	}
	return !comparison.isAmbiguous, nil
}

func (c *MergeChecker) newFalseMergeError(index int, fault string) error {
	return fmt.Errorf("%w of level %d: output %s: %s", ErrFalseMerge, index, c.state.Levels[index].Next.Output, fault)
}

// loadOutput keeps at most maxBytes, since the output may be any file of the archive.
func (c *MergeChecker) loadOutput(ctx context.Context, index, maxBytes int) error {
	var fetchError error
	fetchBounded := func(ctx context.Context, hash chain.Hash, consume func(io.Reader) error) error {
		fetchError = c.fetch(ctx, hash, func(content io.Reader) error { return consume(&boundedReader{content, maxBytes}) })
		return fetchError
	}
	err := c.loaded.load(ctx, c.directory, []chain.Hash{c.state.Levels[index].Next.Output}, fetchBounded)
	_, isDiskError := errors.AsType[*DiskError](err)
	switch {
	case errors.Is(err, errLargerThanInputs):
		return c.newFalseMergeError(index, errLargerThanInputs.Error())
	case err == nil, fetchError != nil, isDiskError, ctx.Err() != nil:
		return err
	}
	return c.newFalseMergeError(index, "it is not a well-formed bucket")
}

type boundedReader struct {
	input          io.Reader
	remainingBytes int
}

func (r *boundedReader) Read(buffer []byte) (int, error) {
	count, err := r.input.Read(buffer)
	r.remainingBytes -= count
	if r.remainingBytes < 0 {
		return 0, errLargerThanInputs
	}
	return count, err
}

// outputComparison compares a claimed output with the merge of the same inputs without shadows.
type outputComparison struct {
	// newer is the buckets with the ledgers after the inputs, newest first. The shadows held those of shadowLedgers.
	newer         []*bucket
	shadowLedgers chain.Range
	// inputVersion is that of the output, unless a shadow had a higher one. newestVersion is the highest in newer.
	inputVersion, newestVersion uint32
	isAmbiguous                 bool
}

func (c *MergeChecker) newComparison(index int, inputVersion uint32) *outputComparison {
	ledger := c.state.CurrentLedger
	comparison := &outputComparison{inputVersion: inputVersion, shadowLedgers: chain.Range{
		First: GetPendingInputLedger(index, ledger) + 1, Last: getCommitLedger(ledger, index) - getSpillInterval(index-1) - 1,
	}}
	for _, hash := range append(listBuckets(&c.state.Levels, index-1), c.state.Levels[index-1].Curr) {
		if newer := c.loaded[hash]; newer != nil {
			comparison.newer = append(comparison.newer, newer)
			comparison.newestVersion = max(comparison.newestVersion, newer.getVersion())
		}
	}
	return comparison
}

// compare returns what is wrong with output, or "".
func (c *outputComparison) compare(unshadowed, output *bucket) (fault string) {
	version := output.getVersion()
	if version != c.inputVersion && (version != versionWithMetadata || c.newestVersion < version) {
		return fmt.Sprintf("its version is %d, expected %d", version, c.inputVersion)
	}
	c.isAmbiguous = c.inputVersion < versionWithMetadata && c.newestVersion >= versionWithMetadata
	if output != nil && !bytes.Equal(output.data[:output.slots[0].getOffset()], appendMetadata(nil, version)) {
		return "its METAENTRY is malformed"
	}
	outputIndex := 0
	for inputIndex := range unshadowed.getRecordCount() {
		current := unshadowed.getRecord(inputIndex)
		isKept := outputIndex < output.getRecordCount() && bytes.Equal(output.getRecord(outputIndex), current)
		mayOmit, mustOmit := c.classifyRecord(current, unshadowed.slots[inputIndex], version)
		switch {
		case isKept && mustOmit:
			return fmt.Sprintf("it keeps the shadowed entry %d of the merged inputs", inputIndex)
		case !isKept && !mayOmit:
			return fmt.Sprintf("it lacks the entry %d of the merged inputs, which nothing shadows", inputIndex)
		case isKept:
			outputIndex++
		}
		c.isAmbiguous = c.isAmbiguous || mayOmit != mustOmit
	}
	if outputIndex < output.getRecordCount() {
		return fmt.Sprintf("its entry %d is not one of the merged inputs", outputIndex)
	}
	return ""
}

// classifyRecord reports whether a shadow can have had the key of source, and whether one certainly had.
func (c *outputComparison) classifyRecord(source record, sourceSlot slot, outputVersion uint32) (mayOmit, mustOmit bool) {
	if source.getKind() != Live && outputVersion >= versionWithMetadata {
		return false, false
	}
	// After an upgrade that skips protocol 11, a shadow's INIT and a later DEAD may cancel, and leave no record in the newer levels.
	mayOmit = source.getKind() == Dead && c.newestVersion >= versionWithoutShadows
	target := newProbe(source.getKey(), sourceSlot.tag)
	for _, newer := range c.newer {
		found := newer.findRecord(&target)
		if found == nil {
			continue
		}
		if found.getKind() != Dead && c.shadowLedgers.Contains(chain.Sequence(binary.BigEndian.Uint32(found.getPayload()))) {
			return true, true
		}
		mayOmit = true
	}
	return mayOmit, false
}
