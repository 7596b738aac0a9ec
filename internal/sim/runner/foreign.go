package runner

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/sim/checker"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/storage/vfs"
)

// foreignDisk is the state of one target of scenario.ActionForeignDisk.
type foreignDisk struct {
	ownDisk Disk
	// checksums holds those of the other node's files, by path.
	checksums map[string]uint64
	isRefused bool
}

// syncForeignNode returns the killed processes of another node with the same names and chain, or nil if no fault needs one.
// Its watermark is the tip, so a process that trusts such a disk reports ledgers that the node lacks. The caller must call Stop.
func (r *run) syncForeignNode(ctx context.Context) (Cluster, error) {
	if !slices.ContainsFunc(
		r.Scenario.ProcessFaults,
		func(fault scenario.ProcessFault) bool { return fault.Action == scenario.ActionForeignDisk },
	) {
		return nil, nil
	}
	node, _, err := r.syncOtherNode(ctx, "foreign", r.Scenario.Cluster.Coordinators, r.Scenario.Cluster.Stores)
	if err != nil {
		return nil, fmt.Errorf("prepare the node of %s: %w", scenario.ActionForeignDisk, err)
	}
	// A node can sync before its last coordinator has joined.
	members := slices.Concat(selectRole(node, cluster.RoleCoordinator), selectRole(node, cluster.RoleStore))
	for start := time.Now(); slices.ContainsFunc(members, isIdentityAbsent); time.Sleep(faultTickInterval) {
		if time.Since(start) > r.StallTimeout {
			node.Stop()
			return nil, fmt.Errorf("prepare the node of %s: a member has no identity after %v", scenario.ActionForeignDisk, r.StallTimeout)
		}
	}
	killProcesses(node.ListProcesses(), scenario.ActionKill)
	return node, nil
}

// insertForeignDisk starts the killed target on the disk that has its name in the other node.
func (i *injector) insertForeignDisk(fault *plannedFault, target *Process) error {
	ownDisk, ownError := target.CopyDisk()
	otherDisk, otherError := i.foreignNode.ListProcesses()[slices.Index(i.cluster.ListProcesses(), target)].CopyDisk()
	if err := errors.Join(ownError, otherError); err != nil {
		return err
	}
	if err := target.ReplaceDisk(otherDisk); err != nil {
		return err
	}
	fault.foreignDisks[target.Name] = &foreignDisk{ownDisk: ownDisk, checksums: computeChecksums(target.GetFS(), target.Directory)}
	target.Start()
	return nil
}

// acceptRefusal reports whether exit is that of a process which has another node's disk.
func (i *injector) acceptRefusal(exit cluster.Exit) bool {
	for process, fault := range i.affected {
		if disk := fault.foreignDisks[exit.Name]; disk != nil && process.Name == exit.Name {
			disk.isRefused = exit.Permanent
			return exit.Permanent
		}
	}
	return false
}

// removeForeignDisk checks that target has refused the other node's disk and left it unchanged, and returns its own.
func (i *injector) removeForeignDisk(fault *plannedFault, target *Process) error {
	target.Kill(scenario.ActionKill)
	disk := fault.foreignDisks[target.Name]
	if !disk.isRefused {
		i.report.addViolation(checker.ViolationWrongOutcome, "%s has not refused the directory of another node", target.Name)
	}
	if actual := computeChecksums(target.GetFS(), target.Directory); !maps.Equal(actual, disk.checksums) {
		i.report.addViolation(checker.ViolationWrongOutcome, "%s has changed the directory of another node: expected the checksums %v, actual %v",
			target.Name, disk.checksums, actual)
	}
	return target.ReplaceDisk(disk.ownDisk)
}

// computeChecksums returns the checksum of each file below directory, by path.
func computeChecksums(files vfs.FS, directory string) map[string]uint64 {
	checksums := map[string]uint64{}
	names, _ := files.List(directory) // A file has none.
	for _, name := range names {
		path := filepath.Join(directory, name)
		content, err := vfs.ReadFile(files, path)
		if err == nil {
			checksums[path] = xxhash.Sum64(content)
		}
		maps.Copy(checksums, computeChecksums(files, path))
	}
	return checksums
}

// listFiles returns the sorted paths of the files in directory whose names end in suffix.
func listFiles(files vfs.FS, directory, suffix string) (paths []string) {
	names, _ := files.List(directory) // An absent directory has none.
	slices.Sort(names)
	for _, name := range names {
		if filepath.Ext(name) == suffix {
			paths = append(paths, filepath.Join(directory, name))
		}
	}
	return paths
}

func isFileAbsent(files vfs.FS, path string) bool {
	file, err := files.Open(path)
	if err == nil {
		_ = file.Close() // It was not written.
	}
	return errors.Is(err, fs.ErrNotExist)
}
