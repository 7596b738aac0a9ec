package mirrorserver

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

const (
	maxMutationCacheBytes = 256 << 20
	gzipHeaderBytes       = 10
)

// errNotApplicable reports a fault that would leave a file as it is, such as a
// changed field in a file without records. The file is then served correctly.
var errNotApplicable = errors.New("the fault does not apply to the file")

// mutationCache holds changed files by path. It is emptied when full.
type mutationCache struct {
	mutex     sync.Mutex
	files     map[string][]byte
	sizeBytes int
}

func (c *mutationCache) get(path string) ([]byte, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	data, found := c.files[path]
	return data, found
}

func (c *mutationCache) put(path string, data []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.files == nil || c.sizeBytes+len(data) > maxMutationCacheBytes {
		c.files, c.sizeBytes = map[string][]byte{}, 0
	}
	c.files[path] = data
	c.sizeBytes += len(data)
}

// mutateFile returns the content that fault gives to file, which it may alias.
func (s *Server) mutateFile(reply *response, file *content, fault scenario.FaultKind) (*content, error) {
	// At least the last two bytes are cut, because a state file ends with an optional newline.
	variation := s.hashPath(reply.path) % uint64(max(1, file.sizeBytes-2))
	if sizeBytes, isCut := map[scenario.FaultKind]int64{
		scenario.FaultEmpty: 0, scenario.FaultHalfFile: file.sizeBytes / 2, scenario.FaultTruncated: 1 + int64(variation),
	}[fault]; isCut {
		return &content{reader: io.NewSectionReader(file.reader.(io.ReaderAt), 0, sizeBytes), sizeBytes: sizeBytes}, nil
	}
	// A hedge or a retry of a slow request joins its mutation, which outlasts the request.
	data, _, err := s.mutations.Do(context.Background(), reply.path, func(context.Context) ([]byte, error) {
		return s.getMutatedContent(reply, file, fault, variation)
	})
	if err != nil {
		return nil, err
	}
	return newMemoryContent(data), nil
}

func (s *Server) getMutatedContent(reply *response, file *content, fault scenario.FaultKind, variation uint64) ([]byte, error) {
	if data, found := s.mutated.get(reply.path); found {
		return data, nil
	}
	original, err := file.readAll()
	if err != nil {
		return nil, err
	}
	var data []byte
	switch {
	case reply.file.Category == categoryLake:
		data, err = s.lake.mutateObject(reply.path, original, fault, variation)
	case fault == scenario.FaultWrongCheckpoint:
		data, err = s.readOtherFile(s.lifetime, reply.file, original)
	case reply.file.Category == archive.CategoryHistory || reply.path == archive.RootStatePath:
		data, err = mutateState(original, fault, variation)
	case fault == scenario.FaultBitFlip:
		data = flipBit(original, int(variation))
	default:
		data, err = mutateRecords(original, reply.file.Category, fault)
	}
	if err != nil {
		return nil, err
	}
	if reply.path != archive.RootStatePath {
		s.mutated.put(reply.path, data)
	}
	return data, nil
}

// readOtherFile returns a different valid file of the same category: that of an
// adjacent checkpoint, or for a bucket one of the first checkpoint's buckets.
func (s *Server) readOtherFile(ctx context.Context, file archive.File, original []byte) ([]byte, error) {
	var path string
	switch {
	case file.Category == archive.CategoryBucket:
		data, err := s.files.readFile(ctx, archive.GetCheckpointPath(archive.CategoryHistory, 1))
		if err != nil {
			return nil, err
		}
		state, err := archive.ParseState(data)
		if err != nil {
			return nil, err
		}
		for _, hash := range state.ListBuckets() {
			if hash != file.Bucket {
				path = archive.GetBucketPath(hash)
			}
		}
	case file.Checkpoint > chain.CheckpointLedgers:
		path = archive.GetCheckpointPath(file.Category, file.Checkpoint-chain.CheckpointLedgers)
	case file.Checkpoint > 0:
		path = archive.GetCheckpointPath(file.Category, file.Checkpoint+chain.CheckpointLedgers)
	}
	if path == "" {
		return nil, errNotApplicable
	}
	data, err := s.files.readFile(ctx, path)
	if errors.Is(err, fs.ErrNotExist) || bytes.Equal(data, original) {
		return nil, errNotApplicable
	}
	return data, err
}

// falsifyPendingMerge replaces the output of one pending merge by another bucket or
// by a hash that names none. It returns nil if the state file has no such output.
func falsifyPendingMerge(data []byte, variation uint64) []byte {
	state, err := archive.ParseState(data)
	if err != nil {
		return nil
	}
	level := &state.Levels[2+variation%3]
	if level.Next.State != archive.NextOutput {
		return nil
	}
	if other := state.Levels[1].Curr; variation%2 == 0 && other != level.Next.Output {
		level.Next.Output = other
	} else {
		level.Next.Output[0] ^= 1
	}
	return state.Encode()
}

// mutateState changes a pending merge of a state file, or else the hash of its
// first bucket, since most other bytes have no effect.
func mutateState(data []byte, fault scenario.FaultKind, variation uint64) ([]byte, error) {
	if fault == scenario.FaultTampered {
		if falsified := falsifyPendingMerge(data, variation); falsified != nil {
			return falsified, nil
		}
	}
	_, value, _ := bytes.Cut(data, []byte(`"curr"`))
	_, digits, found := bytes.Cut(value, []byte(`"`))
	switch {
	case !found || len(digits) == 0:
		return nil, errNotApplicable
	case fault == scenario.FaultBitFlip:
		digits[0] ^= 1
	case fault == scenario.FaultTampered && digits[0] == '0':
		digits[0] = '1'
	case fault == scenario.FaultTampered:
		digits[0] = '0'
	default:
		return nil, errNotApplicable
	}
	return data, nil
}

// flipBit flips the first bit from offset on that makes a gzip file invalid.
// Some header and padding bits do not, but every bit of the trailer does.
func flipBit(data []byte, offset int) []byte {
	for offset = max(offset, gzipHeaderBytes); offset < len(data); offset++ {
		data[offset] ^= 1
		if inflate(io.Discard, data) != nil {
			break
		}
		data[offset] ^= 1
	}
	return data
}

func inflate(destination io.Writer, compressed []byte) error {
	decompressor := archive.NewDecompressor(bytes.NewReader(compressed))
	defer decompressor.Close()
	_, err := io.Copy(destination, decompressor)
	return err
}

// compressMembers returns one gzip member for each part. Their headers differ
// from those of the archive writer.
func compressMembers(parts ...[]byte) []byte {
	var output bytes.Buffer
	writer, _ := gzip.NewWriterLevel(&output, gzip.BestSpeed) // the level is valid
	for _, part := range parts {
		writer.Reset(&output)
		writer.Name, writer.ModTime = "mirror.xdr", time.Unix(1_600_000_000, 0)
		_, _ = writer.Write(part) // a bytes.Buffer does not fail
		writer.Close()
	}
	return output.Bytes()
}

// getBombMember returns a small gzip member of 16 MiB of well-framed records.
var getBombMember = sync.OnceValue(func() []byte {
	const recordBytes = 4096
	record := archive.AppendRecord(nil, make([]byte, recordBytes-archive.RecordMarkBytes))
	return compressMembers(bytes.Repeat(record, 16<<20/recordBytes))
})

// getHugeRecordFile returns a gzip file with the first MiB of a record that declares 2 GiB.
var getHugeRecordFile = sync.OnceValue(func() []byte {
	return compressMembers(append(archive.AppendRecordMark(nil, 1<<31-4), make([]byte, 1<<20)...))
})

// mutateRecords returns a valid gzip file with the faulty content.
func mutateRecords(compressed []byte, category archive.Category, fault scenario.FaultKind) ([]byte, error) {
	if fault == scenario.FaultHugeRecord {
		return getHugeRecordFile(), nil
	}
	var buffer bytes.Buffer
	if err := inflate(&buffer, compressed); err != nil {
		return nil, err
	}
	records := buffer.Bytes()
	switch {
	case fault == scenario.FaultRecompressed:
		return compressMembers(records[:len(records)/2], records[len(records)/2:]), nil
	case len(records) == 0:
		return nil, errNotApplicable
	case fault == scenario.FaultEmptyGzip:
		return compressMembers(nil), nil
	}
	// The last record is tampered with, so that a streaming reader has consumed the others.
	var record []byte
	for rest := records; len(rest) > 0; {
		var err error
		if record, rest, err = archive.SplitRecord(rest); err != nil {
			return nil, err
		}
	}
	tampered, err := tamperRecord(record, category)
	if err != nil {
		return nil, err
	}
	prefix := records[:len(records)-len(record)-archive.RecordMarkBytes]
	return compressMembers(archive.AppendRecord(slices.Clip(prefix), tampered)), nil
}

// tamperRecord changes one hashed field and keeps the record valid and self-consistent.
func tamperRecord(record []byte, category archive.Category) ([]byte, error) {
	switch category {
	case archive.CategoryLedger:
		var entry xdr.LedgerHeaderHistoryEntry
		if err := xdr.SafeUnmarshal(record, &entry); err != nil {
			return nil, err
		}
		entry.Header.FeePool++
		header, err := entry.Header.MarshalBinary()
		return archive.EncodeHeaderRecord(header), err
	case archive.CategoryTransactions:
		var entry xdr.TransactionHistoryEntry
		if err := xdr.SafeUnmarshal(record, &entry); err != nil || len(generator.ListEnvelopes(&entry)) == 0 {
			return nil, errNotApplicable
		}
		switch envelope := generator.ListEnvelopes(&entry)[0]; {
		case envelope.FeeBump != nil:
			envelope.FeeBump.Tx.Fee++
		case envelope.V1 != nil:
			envelope.V1.Tx.Fee++
		default:
			envelope.V0.Tx.Fee++
		}
		return entry.MarshalBinary()
	case archive.CategoryResults:
		var entry xdr.TransactionHistoryResultEntry
		if err := xdr.SafeUnmarshal(record, &entry); err != nil || len(entry.TxResultSet.Results) == 0 {
			return nil, errNotApplicable
		}
		entry.TxResultSet.Results[0].Result.FeeCharged++
		return entry.MarshalBinary()
	default:
		var entry xdr.BucketEntry
		if err := xdr.SafeUnmarshal(record, &entry); err != nil {
			return nil, errNotApplicable
		}
		switch {
		case entry.LiveEntry != nil:
			entry.LiveEntry.LastModifiedLedgerSeq++
		case entry.MetaEntry != nil:
			entry.MetaEntry.LedgerVersion++
		default:
			// In each key type of protocol 19, a 32-byte identifier covers this byte.
			record[16] ^= 1
			return record, nil
		}
		return entry.MarshalBinary()
	}
}
