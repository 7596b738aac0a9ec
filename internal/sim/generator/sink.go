package generator

import (
	"io"
	"path/filepath"
	"strings"
	"sync/atomic"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/sep54"
)

// fileSink receives the files of a chain. It is safe for concurrent use.
type fileSink interface {
	// writeFile atomically replaces the file that a mirror serves at path with what write writes, and
	// returns its size. It returns 0 without a call of write for a file that the sink does not keep.
	writeFile(path string, write func(io.Writer) error) (sizeBytes int64, err error)
}

// directorySink keeps the files of one shard on the local disk.
type directorySink struct {
	// lakeDirectory is empty if the sink keeps no lake.
	archiveDirectory, lakeDirectory string
	shard                           Shard
}

// newChainSink returns the sink of a generated directory.
func newChainSink(directory string, shard Shard) directorySink {
	return directorySink{GetArchiveDirectory(directory), GetContractLakeDirectory(directory), shard}
}

func (s directorySink) writeFile(path string, write func(io.Writer) error) (int64, error) {
	directory := s.archiveDirectory
	relativePath, isInLake := strings.CutPrefix(path, LakePrefix)
	if isInLake {
		directory = s.lakeDirectory
	}
	if directory == "" || s.shard.FindOwner(path) != s.shard.Index {
		return 0, nil
	}
	return writeFile(filepath.Join(directory, relativePath), write)
}

// meteredSink adds up the sizes of the files of checkpoints and of the objects of the lake.
type meteredSink struct {
	fileSink
	archiveBytes, lakeBytes atomic.Int64
}

func (s *meteredSink) writeFile(path string, write func(io.Writer) error) (int64, error) {
	sizeBytes, err := s.fileSink.writeFile(path, write)
	switch {
	case path == archive.RootStatePath || path == LakePrefix+sep54.ConfigPath:
	case strings.HasPrefix(path, LakePrefix):
		s.lakeBytes.Add(sizeBytes)
	default:
		s.archiveBytes.Add(sizeBytes)
	}
	return sizeBytes, err
}

func (s *meteredSink) copySizes(manifest *Manifest) {
	manifest.ArchiveBytes = s.archiveBytes.Load()
	manifest.LakeBytes = s.lakeBytes.Load()
}

// writeContent writes the result of getContent, which it calls only if sink keeps the file.
func writeContent(sink fileSink, path string, getContent func() []byte) error {
	_, err := sink.writeFile(path, func(file io.Writer) error {
		_, err := file.Write(getContent())
		return err
	})
	return err
}

// WriteCheckpoint writes the files of a complete checkpoint into an archive
// directory and returns their size. Each file appears atomically, and the state
// file last. It does not release the snapshot, and is safe for concurrent use.
func WriteCheckpoint(directory string, checkpoint chain.Batch) (totalBytes int64, err error) {
	sink := &meteredSink{fileSink: directorySink{archiveDirectory: directory}}
	err = writeCheckpoint(sink, checkpoint)
	return sink.archiveBytes.Load(), err
}

func writeCheckpoint(sink fileSink, checkpoint chain.Batch) (err error) {
	write := func(path string, content func(io.Writer) error) {
		if err == nil {
			_, err = sink.writeFile(path, content)
		}
	}
	for _, bucket := range checkpoint.Snapshot.NewBuckets {
		write(archive.GetBucketPath(bucket.Hash()), func(file io.Writer) error { return archive.WriteBucketFile(file, bucket) })
	}
	sequence := checkpoint.Ledgers[0].Sequence
	for _, category := range []archive.Category{archive.CategoryTransactions, archive.CategoryResults, archive.CategoryLedger} {
		write(archive.GetCheckpointPath(category, sequence), func(file io.Writer) error {
			return archive.WriteCheckpointFile(file, category, checkpoint.Ledgers)
		})
	}
	if err != nil {
		return err
	}
	return writeContent(sink, archive.GetCheckpointPath(archive.CategoryHistory, sequence), func() []byte { return checkpoint.Snapshot.State })
}

// WriteRootState announces a checkpoint whose files are written.
func WriteRootState(directory string, state []byte) error {
	_, err := WriteBytes(filepath.Join(directory, archive.RootStatePath), state)
	return err
}
