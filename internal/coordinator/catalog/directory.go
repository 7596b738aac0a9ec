package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"

	"ledgersync/internal/wire/transport"
)

// maxUnfinishedStarts is the number of consecutive processes that may fail within
// stableDuration of loading a directory before it counts as damaged. It ends a
// crash loop whose cause no check detects.
const maxUnfinishedStarts = 3

// directory is the path of a member's files.
type directory string

func (d directory) getDataPath() string        { return filepath.Join(string(d), "etcd") }
func (d directory) getCertificatePath() string { return filepath.Join(string(d), "peer.crt") }
func (d directory) getKeyPath() string         { return filepath.Join(string(d), "peer.key") }

// getStartCountPath returns the file whose size is the number of unfinished starts.
func (d directory) getStartCountPath() string { return filepath.Join(string(d), "unfinished-starts") }

// getLearnerPath returns the file that exists from the start of a join until the promotion.
func (d directory) getLearnerPath() string { return filepath.Join(d.getDataPath(), "learner") }

// markLearner ignores errors: if a learner re-forms the catalog, etcd fails and the directory is discarded.
func (d directory) markLearner() {
	_ = os.MkdirAll(d.getDataPath(), 0o700)
	_ = os.WriteFile(d.getLearnerPath(), nil, 0o600)
}

func (m *member) markVoter() {
	m.isLearner.Store(false)
	_ = os.Remove(m.directory.getLearnerPath())
}

func (d directory) isLearner() bool {
	_, err := os.Stat(d.getLearnerPath())
	return err == nil
}

// prepare creates the directory and writes credentials, which etcd reads only from files.
func (d directory) prepare(credentials *transport.Credentials) error {
	err := os.MkdirAll(string(d), 0o700)
	if err == nil {
		err = errors.Join(
			os.WriteFile(d.getCertificatePath(), credentials.CertificatePEM, 0o600),
			os.WriteFile(d.getKeyPath(), credentials.KeyPEM, 0o600))
	}
	if err != nil {
		return fmt.Errorf("prepare the catalog directory: %w", err)
	}
	return nil
}

func (d directory) removeCredentials() {
	_ = os.Remove(d.getCertificatePath())
	_ = os.Remove(d.getKeyPath())
}

func (d directory) getStartCount() int {
	content, _ := os.ReadFile(d.getStartCountPath())
	return len(content)
}

func (d directory) incrementStartCount() {
	_ = os.WriteFile(d.getStartCountPath(), make([]byte, d.getStartCount()+1), 0o600)
}

func (d directory) resetStartCount() { _ = os.Remove(d.getStartCountPath()) }

// removeData deletes etcd's files. The rename makes the deletion atomic.
func (d directory) removeData() error {
	discardedPath := d.getDataPath() + ".discarded"
	if err := os.RemoveAll(discardedPath); err != nil {
		return err
	}
	if err := os.Rename(d.getDataPath(), discardedPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	d.resetStartCount()
	return os.RemoveAll(discardedPath)
}

// readAppliedIndex returns the raft index of the database, at least 1, or 0 if
// there is no log. It visits every page, so that a damaged one fails here and
// not on one of etcd's goroutines.
func (d directory) readAppliedIndex() (index uint64, err error) {
	logNames, err := fileutil.ReadDir(datadir.ToWALDir(d.getDataPath()), fileutil.WithExt(".wal"))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	if err != nil || len(logNames) == 0 {
		return 0, err
	}
	if count := d.getStartCount(); count >= maxUnfinishedStarts {
		return 0, fmt.Errorf("%d consecutive starts did not finish", count)
	}
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("read the database and the log: %v", value)
		}
	}()
	database, err := bolt.Open(datadir.ToBackendFileName(d.getDataPath()), 0o600, &bolt.Options{ReadOnly: true, Timeout: probeTimeout})
	if err != nil {
		return 0, err
	}
	defer database.Close()
	err = database.View(func(transaction *bolt.Tx) error {
		if meta := transaction.Bucket(schema.Meta.Name()); meta != nil {
			for _, digit := range meta.Get(schema.MetaConsistentIndexKeyName) {
				index = index<<8 | uint64(digit)
			}
		}
		return transaction.ForEach(func(_ []byte, bucket *bolt.Bucket) error {
			return bucket.ForEach(func(_, _ []byte) error { return nil })
		})
	})
	if err == nil {
		err = d.checkLogEnd(index)
	}
	return max(index, 1), err
}

// checkLogEnd returns an error if the readable log ends before appliedIndex. etcd would drop the
// rest as a torn write, reuse its indexes, and skip the new entries as already applied.
func (d directory) checkLogEnd(appliedIndex uint64) error {
	path := datadir.ToWALDir(d.getDataPath())
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), path)
	if err != nil || len(snapshots) == 0 {
		return fmt.Errorf("read the log: %w", cmp.Or(err, wal.ErrSnapshotNotFound))
	}
	snapshot := snapshots[len(snapshots)-1]
	log, err := wal.OpenForRead(zap.NewNop(), path, snapshot)
	if err != nil {
		return fmt.Errorf("open the log: %w", err)
	}
	defer log.Close()
	_, _, entries, err := log.ReadAll()
	if err != nil {
		return fmt.Errorf("read the log: %w", err)
	}
	if lastIndex := snapshot.GetIndex() + uint64(len(entries)); lastIndex < appliedIndex {
		return fmt.Errorf("the log ends at index %d, but the database has applied index %d", lastIndex, appliedIndex)
	}
	return nil
}

// inspectDirectory sets storedIndex, and discards a damaged directory.
func (m *member) inspectDirectory() error {
	index, err := m.directory.readAppliedIndex()
	if err != nil {
		return m.handleLoadError(err)
	}
	m.storedIndex.Store(index)
	m.isLearner.Store(index > 0 && m.directory.isLearner())
	return nil
}

func (m *member) discardDirectory() error {
	m.storedIndex.Store(0)
	m.isLearner.Store(false)
	m.sawLeadership.Store(false)
	if err := m.directory.removeData(); err != nil {
		return fmt.Errorf("discard the catalog directory: %w", err)
	}
	return nil
}
