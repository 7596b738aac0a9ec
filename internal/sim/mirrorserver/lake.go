package mirrorserver

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
	"ledgersync/internal/stellar/sep54"
)

// LakePrefix starts the paths of the data lake, which has the faults of the mirror that serves it.
const LakePrefix = generator.LakePrefix

const categoryLake archive.Category = "lake"

// lake is a SEP-54 data lake in a directory.
type lake struct {
	files  fileSource
	config sep54.Config
}

// openLake returns nil if directory is empty. The objects below LakePrefix in the overlays of archiveFiles take
// precedence, and its upstream supplies those that no directory has.
func openLake(directory string, archiveFiles *fileSource) (*lake, error) {
	if directory == "" {
		return nil, nil
	}
	data, err := os.ReadFile(filepath.Join(directory, sep54.ConfigPath))
	if err != nil {
		return nil, fmt.Errorf("directory %s is not a data lake: %w", directory, err)
	}
	config, err := sep54.ParseConfig(data)
	var directories []string
	for _, overlay := range archiveFiles.directories[:len(archiveFiles.directories)-1] {
		directories = append(directories, filepath.Join(overlay, LakePrefix))
	}
	opened := &lake{fileSource{directories: append(directories, directory), client: archiveFiles.client}, config}
	if archiveFiles.upstreamURL != "" {
		opened.files.upstreamURL = archiveFiles.upstreamURL + "/" + strings.TrimSuffix(LakePrefix, "/")
	}
	return opened, err
}

// parsePath returns the first ledger of the object at a path below LakePrefix, or 0 if it names none.
func (l *lake) parsePath(path string) chain.Sequence {
	var inverted uint32
	if _, err := fmt.Sscanf(filepath.Base(path), "%08X--", &inverted); err != nil || LakePrefix+l.config.GetPath(chain.Sequence(^inverted)) != path {
		return 0
	}
	return max(chain.Sequence(^inverted), sep54.FirstLedger)
}

// openLakeFile is openPublishedFile for a path below LakePrefix.
func (s *Server) openLakeFile(reply *response) (*content, error) {
	first := s.lake.parsePath(reply.path)
	reply.file = archive.File{Category: categoryLake, Checkpoint: first.Checkpoint()}
	switch {
	case first == 0 && reply.path != LakePrefix+sep54.ConfigPath:
		return nil, fs.ErrNotExist
	case first != 0 && s.options.Mirror.LagCheckpoints > 0 && reply.file.Checkpoint > s.getPublishedCheckpoint(reply.ctx):
		reply.recordFault(CounterLag)
		return nil, fs.ErrNotExist
	}
	return s.lake.files.open(reply.ctx, strings.TrimPrefix(reply.path, LakePrefix))
}

// mutateObject returns the content that fault gives to the object at path.
func (l *lake) mutateObject(path string, original []byte, fault scenario.FaultKind, variation uint64) ([]byte, error) {
	first := l.parsePath(path)
	ledgers := l.config.GetBatchRange(first)
	switch fault {
	case scenario.FaultBitFlip:
		return flipBit(original, int(variation)), nil
	case scenario.FaultWrongCheckpoint:
		if first == sep54.FirstLedger {
			return nil, errNotApplicable
		}
		return l.files.readFile(context.Background(), l.config.GetPath(first-1))
	case scenario.FaultTampered, scenario.FaultRecompressed:
	default:
		return nil, errNotApplicable
	}
	records, err := sep54.DecodeBatch(bytes.NewReader(original), ledgers)
	if err != nil { // The last batch of a chain may be short.
		return nil, errNotApplicable
	}
	index := int(variation) % len(records)
	var parsed ledgermeta.Ledger
	if err := parsed.Parse(records[index]); err != nil {
		return nil, err
	}
	var lastEntry []byte
	_ = parsed.VisitChanges(func(changes *[]ledgermeta.Change) error {
		if entry := (*changes)[len(*changes)-1].Entry; entry != nil {
			lastEntry = entry
		}
		if fault == scenario.FaultRecompressed && len(*changes) > 2 { // as another producer may order them
			slices.Reverse(*changes)
		}
		return nil
	})
	switch {
	case lastEntry == nil:
		return nil, errNotApplicable
	case fault == scenario.FaultTampered:
		lastEntry[3] ^= 1 // in lastModifiedLedgerSeq, so that only the state reveals it
	}
	records[index] = parsed.Encode()
	return sep54.EncodeBatch(first, records), nil
}
