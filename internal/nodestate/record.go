package nodestate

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

	"ledgersync/internal/storage/vfs"
)

// RecordFileName is the file of a Snapshot. It has a fixed size and is overwritten in place, so an update
// takes one sync and works on a full disk. Write n is in slots n%2 and n%2+2: a torn write
// leaves the previous one, and a flipped bit leaves the other copy of the same one.
const RecordFileName = "record"

const (
	slotCount       = 4
	slotBytes       = 64 << 10
	slotHeaderBytes = 8 // CRC-32C of the rest, then the payload size; little-endian
)

// recordPayload is the JSON of a slot.
type recordPayload struct {
	FormatVersion int
	Snapshot
}

// ReadSlots returns the payloads of the intact slots of the record file in directory, which has the same layout in every
// format version. It returns none if the file is absent, and fails with ErrDamaged if the file has none.
func ReadSlots(fileSystem vfs.FS, directory string) (payloads [][]byte, _ error) {
	path := filepath.Join(directory, RecordFileName)
	file, err := fileSystem.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, fmt.Errorf("read record: %w", err)
	}
	defer file.Close()
	var readErrors [2]error // by the parity of the slot
	var hasIntactCopy [2]bool
	for i := range slotCount {
		slot := make([]byte, slotBytes)
		byteCount, err := file.ReadAt(slot, int64(i)*slotBytes)
		if err != nil && !errors.Is(err, io.EOF) {
			readErrors[i%2] = err
		}
		if payload := decodeSlot(slot[:byteCount]); payload != nil {
			hasIntactCopy[i%2] = true
			payloads = append(payloads, payload)
		}
	}
	for parity, err := range readErrors {
		if err != nil && !hasIntactCopy[parity] { // A later read may yield the newest write.
			return nil, fmt.Errorf("read record: %w", err)
		}
	}
	if len(payloads) == 0 {
		return nil, fmt.Errorf("%s: %w", path, ErrDamaged)
	}
	return payloads, nil
}

// readRecord returns the newest intact Snapshot, which is zero if there is no record file.
func readRecord(fileSystem vfs.FS, directory string) (newest Snapshot, _ error) {
	payloads, err := ReadSlots(fileSystem, directory)
	for _, payload := range payloads {
		var decoded recordPayload
		err := json.Unmarshal(payload, &decoded)
		if !isReadableVersion(decoded.FormatVersion) {
			err = fmt.Errorf("%w %d, expected %d", ErrUnknownVersion, decoded.FormatVersion, FormatVersion)
		}
		if err != nil {
			return Snapshot{}, fmt.Errorf("%s: %w", filepath.Join(directory, RecordFileName), err)
		}
		// Format 3 shows neither whether the node has reached a tip nor whether the file is a copy, so the stricter rule applies.
		if record := &decoded.Consensus.Record; decoded.FormatVersion == MinFormatVersion {
			record.HasFollowedNetwork = len(record.Settings.NetworkURLs) > 0
		}
		if decoded.WriteCount > newest.WriteCount {
			newest = decoded.Snapshot
		}
	}
	return newest, err
}

// decodeSlot returns nil unless slot is intact.
func decodeSlot(slot []byte) (payload []byte) {
	if len(slot) < slotHeaderBytes {
		return nil
	}
	end := slotHeaderBytes + int64(binary.LittleEndian.Uint32(slot[4:]))
	if end > int64(len(slot)) || crc32.Checksum(slot[4:end], castagnoli) != binary.LittleEndian.Uint32(slot) {
		return nil
	}
	return slot[slotHeaderBytes:end]
}

func encodeSlot(snapshot Snapshot) ([]byte, error) {
	payload, err := json.Marshal(recordPayload{FormatVersion: FormatVersion, Snapshot: snapshot})
	if err != nil {
		return nil, err
	}
	if slotHeaderBytes+len(payload) > slotBytes {
		return nil, fmt.Errorf("the record has %d bytes, limit %d", len(payload), slotBytes-slotHeaderBytes)
	}
	slot := append(binary.LittleEndian.AppendUint32(make([]byte, 4), uint32(len(payload))), payload...)
	binary.LittleEndian.PutUint32(slot, crc32.Checksum(slot[4:], castagnoli))
	return slot, nil
}

// WriteRecord durably stores snapshot in the record file of directory. With a WriteCount of 1 it replaces the file atomically.
func WriteRecord(fileSystem vfs.FS, directory string, snapshot Snapshot) error {
	path := filepath.Join(directory, RecordFileName)
	slot, err := encodeSlot(snapshot)
	if err == nil {
		err = writeSlots(fileSystem, path, slot, snapshot.WriteCount)
	}
	if err != nil {
		return fmt.Errorf("write record %s: %w", path, err)
	}
	return nil
}

func writeSlots(fileSystem vfs.FS, path string, slot []byte, writeCount uint64) error {
	if writeCount > 1 && hasFullSize(fileSystem, path) {
		file, err := fileSystem.OpenReadWrite(path)
		if err != nil {
			return err
		}
		for i := int64(writeCount % 2); i < slotCount && err == nil; i += 2 {
			_, err = file.WriteAt(slot, i*slotBytes)
		}
		// A bad sector fails every write in place, so the file is then replaced.
		needsNewFile := err != nil && !vfs.IsDiskFull(err) && !errors.Is(err, vfs.ErrBlocked)
		err = errors.Join(err, file.Sync(), file.Close())
		if !needsNewFile {
			return err
		}
	}
	content := make([]byte, slotCount*slotBytes)
	for i := range slotCount {
		copy(content[i*slotBytes:], slot)
	}
	return vfs.Publish(fileSystem, path, func(output io.Writer) error {
		// The URLs in the settings may hold credentials. This fails on a file system without modes, such as one in memory.
		_ = os.Chmod(path+vfs.TemporarySuffix, 0o600)
		_, err := output.Write(content)
		return err
	})
}

// hasFullSize reports false if the file at path was deleted or truncated.
func hasFullSize(fileSystem vfs.FS, path string) bool {
	file, err := fileSystem.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	sizeBytes, err := file.Size()
	return err == nil && sizeBytes == slotCount*slotBytes
}
