package statefile

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"sync"
	"sync/atomic"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/wire/protocol"
)

// The record file has a fixed size and is overwritten in place, so an update
// takes one sync and works on a full disk. Generation g is in slots g%2 and
// g%2+2: a torn write leaves the previous generation, and a flipped bit leaves
// the other copy of the same one.
const (
	recordFileName  = "record"
	slotCount       = 4
	slotBytes       = 64 << 10
	slotHeaderBytes = 8 // CRC-32C of the rest, then the payload size; little-endian
)

var (
	// ErrRecordDamaged reports a record file without an intact slot.
	ErrRecordDamaged = errors.New("record file has no intact copy")
	// ErrStaleEpoch reports a command of a leadership that has been superseded.
	ErrStaleEpoch = errors.New("stale epoch")

	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// State is the content of the record file.
type State struct {
	Generation uint64
	Record     protocol.Record
	// Reported is a ledger that a leader has reported as stitched.
	Reported chain.Sequence
}

// ReadState returns the newest intact state of directory, which is zero if
// there is no record file. It modifies nothing.
func ReadState(fileSystem vfs.FS, directory string) (State, error) {
	path := filepath.Join(directory, recordFileName)
	file, err := fileSystem.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return State{}, nil
	}
	if err != nil {
		return State{}, fmt.Errorf("read record: %w", err)
	}
	defer file.Close()
	var newest State
	var readErrors [2]error // by the parity of the slot
	var hasIntactCopy [2]bool
	slot := make([]byte, slotBytes)
	for i := range slotCount {
		byteCount, err := file.ReadAt(slot, int64(i)*slotBytes)
		if err != nil && !errors.Is(err, io.EOF) {
			readErrors[i%2] = err
		}
		state, isIntact := decodeSlot(slot[:byteCount])
		if hasIntactCopy[i%2] = hasIntactCopy[i%2] || isIntact; isIntact && state.Generation > newest.Generation {
			newest = state
		}
	}
	for parity, err := range readErrors {
		if err != nil && !hasIntactCopy[parity] { // A later read may yield the newest generation.
			return State{}, fmt.Errorf("read record: %w", err)
		}
	}
	if newest.Generation == 0 {
		return State{}, fmt.Errorf("%s: %w", path, ErrRecordDamaged)
	}
	return newest, nil
}

func decodeSlot(slot []byte) (state State, isIntact bool) {
	if len(slot) < slotHeaderBytes {
		return State{}, false
	}
	end := slotHeaderBytes + int64(binary.LittleEndian.Uint32(slot[4:]))
	if end > int64(len(slot)) || crc32.Checksum(slot[4:end], castagnoli) != binary.LittleEndian.Uint32(slot) {
		return State{}, false
	}
	err := json.Unmarshal(slot[slotHeaderBytes:end], &state)
	return state, err == nil
}

func encodeSlot(state State) ([]byte, error) {
	payload, err := json.Marshal(state)
	if err != nil {
		return nil, err
	}
	if slotHeaderBytes+len(payload) > slotBytes {
		return nil, fmt.Errorf("record with %d members has %d bytes, limit %d", len(state.Record.Members), len(payload), slotBytes-slotHeaderBytes)
	}
	slot := append(binary.LittleEndian.AppendUint32(make([]byte, 4), uint32(len(payload))), payload...)
	binary.LittleEndian.PutUint32(slot, crc32.Checksum(slot[4:], castagnoli))
	return slot, nil
}

// RecordFile is the durable State of a store. It is safe for concurrent use.
type RecordFile struct {
	fileSystem vfs.FS
	directory  string

	writeMutex sync.Mutex
	mutex      sync.Mutex
	state      State

	hasAcceptedRecord atomic.Bool
}

// OpenRecordFile reads the state of directory and makes it durable. If the file
// is damaged, it returns ErrRecordDamaged and a RecordFile with the zero state,
// as on an empty disk.
func OpenRecordFile(fileSystem vfs.FS, directory string) (*RecordFile, error) {
	state, err := ReadState(fileSystem, directory)
	if err != nil && !errors.Is(err, ErrRecordDamaged) {
		return nil, err
	}
	f := &RecordFile{fileSystem: fileSystem, directory: directory, state: state}
	if state.Generation > 0 {
		restrictMode(f.getPath())
		// The last process may have written this state without a successful sync.
		// A failed sync marks the pages clean, so they must be written again. A
		// read-only or full copy-on-write file system refuses that, and the store must still start.
		if err := errors.Join(f.write(state), fileSystem.SyncDirectory(directory)); vfs.IgnoreReadOnly(err) != nil && !vfs.IsDiskFull(err) {
			return nil, fmt.Errorf("sync record: %w", err)
		}
	}
	return f, err
}

func (f *RecordFile) getPath() string { return filepath.Join(f.directory, recordFileName) }

// GetState returns the durable state.
func (f *RecordFile) GetState() State {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.state
}

// HasAcceptedRecord reports whether an Update with a record has succeeded since the file was opened.
func (f *RecordFile) HasAcceptedRecord() bool { return f.hasAcceptedRecord.Load() }

// CheckEpoch returns ErrStaleEpoch if epoch is below the durable one.
func (f *RecordFile) CheckEpoch(epoch uint64) error {
	if durable := f.GetState().Record.Epoch; epoch < durable {
		return fmt.Errorf("%w %d: this store has accepted epoch %d", ErrStaleEpoch, epoch, durable)
	}
	return nil
}

// Update durably stores record, if it is not nil, and raises State.Reported to
// reported. It keeps the present watermark if that of record is lower, and
// refuses a superseded leadership, or that of another node, with ErrStaleEpoch.
func (f *RecordFile) Update(record *protocol.Record, reported chain.Sequence) error {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	previous := f.GetState()
	next := previous
	next.Reported = max(previous.Reported, reported)
	if record != nil {
		if persisted := previous.Record.GetLeadership(); !persisted.Admits(record.GetLeadership()) {
			return fmt.Errorf("%w of leadership %+v: this store has accepted %+v", ErrStaleEpoch, record.GetLeadership(), persisted)
		}
		next.Record = *record
		if record.Watermark.Ledger < previous.Record.Watermark.Ledger {
			next.Record.Watermark = previous.Record.Watermark
		}
	}
	if !reflect.DeepEqual(next, previous) {
		next.Generation++
		if err := f.write(next); err != nil {
			return fmt.Errorf("write record %s: %w", f.getPath(), err)
		}
		f.mutex.Lock()
		f.state = next
		f.mutex.Unlock()
	}
	if record != nil {
		f.hasAcceptedRecord.Store(true)
	}
	return nil
}

func (f *RecordFile) write(state State) error {
	slot, err := encodeSlot(state)
	if err != nil {
		return err
	}
	if f.state.Generation > 0 && f.hasFullSize() {
		file, err := f.fileSystem.OpenReadWrite(f.getPath())
		if err != nil {
			return err
		}
		for i := int64(state.Generation % 2); i < slotCount && err == nil; i += 2 {
			_, err = file.WriteAt(slot, i*slotBytes)
		}
		// A bad sector fails every write in place, so the file is then replaced.
		needsNewFile := err != nil && !vfs.IsDiskFull(err) && !errors.Is(err, vfs.ErrBlocked)
		if err = errors.Join(err, file.Sync(), file.Close()); !needsNewFile {
			return err
		}
	}
	content := make([]byte, slotCount*slotBytes)
	for i := range slotCount {
		copy(content[i*slotBytes:], slot)
	}
	return vfs.Publish(f.fileSystem, f.getPath(), func(output io.Writer) error {
		restrictMode(f.getPath() + vfs.TemporarySuffix)
		_, err := output.Write(content)
		return err
	})
}

// restrictMode makes a record file private, since the URLs in its settings may hold credentials.
func restrictMode(path string) {
	_ = os.Chmod(path, 0o600) // fails on a file system without modes, such as one in memory
}

// hasFullSize reports false if the file was deleted or truncated.
func (f *RecordFile) hasFullSize() bool {
	file, err := f.fileSystem.Open(f.getPath())
	if err != nil {
		return false
	}
	defer file.Close()
	sizeBytes, err := file.Size()
	return err == nil && sizeBytes == slotCount*slotBytes
}
