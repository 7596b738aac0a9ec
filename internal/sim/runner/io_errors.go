package runner

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/wire/nodeclient"
)

// startIOErrors makes the writes, reads or chunks of the running target fail until stopIOErrors.
func (f *plannedFault) startIOErrors(target *cluster.Process) error {
	inject := map[string]func(pid int) (stop func(), err error){
		scenario.ActionFailWrites: injectWriteErrors, scenario.ActionFailReads: injectReadErrors, scenario.ActionFailChunks: injectChunkErrors,
	}[f.Action]
	pid, _ := target.GetUsage()
	if pid == 0 {
		return fmt.Errorf("%s is not running", target.Name)
	}
	stop, err := inject(pid)
	if err != nil {
		return err
	}
	f.ioErrorStops = append(f.ioErrorStops, stop)
	if f.Role == scenario.RoleStore && f.Action == scenario.ActionFailWrites && isIdentityAbsent(target) {
		f.storesWithoutIdentity = append(f.storesWithoutIdentity, target)
	}
	if f.Role == scenario.RoleWorker && f.Action == scenario.ActionFailWrites { // It may finish a small chain without a write.
		f.workersWithoutWrites = append(f.workersWithoutWrites, target)
	} else {
		f.unblamedNames = append(f.unblamedNames, target.Name)
	}
	return nil
}

// expectBlameForFailedWrites moves each worker whose engine has failed a write to f.unblamedNames.
func (f *plannedFault) expectBlameForFailedWrites() {
	f.workersWithoutWrites = slices.DeleteFunc(f.workersWithoutWrites, func(worker *cluster.Process) bool {
		_, err := os.Stat(filepath.Join(worker.Directory, failedWriteFileName))
		if err == nil {
			f.unblamedNames = append(f.unblamedNames, worker.Name)
		}
		return err == nil
	})
}

func (f *plannedFault) stopIOErrors() {
	for _, stop := range f.ioErrorStops {
		stop()
	}
	f.ioErrorStops = nil
}

func isIdentityAbsent(store *cluster.Process) bool {
	_, err := os.Stat(filepath.Join(store.Directory, "identity.json"))
	return errors.Is(err, fs.ErrNotExist)
}

// hasPreventedIdentity reports whether store had no identity file when its writes began to fail, and still has none.
func (f *plannedFault) hasPreventedIdentity(store *cluster.Process) bool {
	return slices.Contains(f.storesWithoutIdentity, store) && isIdentityAbsent(store)
}

// initializeUnwritableStores ends each scenario.ActionFailWrites that has kept a new store from writing its identity. Such a
// store has never served, and verify needs every store. It returns an error unless the store then serves within the stall timeout.
func (r *run) initializeUnwritableStores(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.StallTimeout)
	defer cancel()
	for _, store := range r.cluster.ListProcesses(cluster.RoleStore) {
		fault := r.injector.affected[store]
		if fault == nil || !fault.hasPreventedIdentity(store) {
			continue
		}
		fault.stopIOErrors()
		client, err := nodeclient.New("http://"+store.QueryAddress, "")
		if err != nil {
			return err
		}
		client.RetryTimeout = r.StallTimeout
		if _, err := client.GetHeader(ctx, 1); err != nil {
			return fmt.Errorf("%s does not serve ledger 1 after its write errors have ended: %w", store.Name, err)
		}
		fmt.Fprintf(r.Diagnostics, "Ended the write errors of %s, which had no identity, for verify.\n", store.Name)
	}
	return nil
}

// injectChunkErrors makes the engine of process pid, a "sim worker", fail until stop is called.
func injectChunkErrors(pid int) (stop func(), err error) {
	process, err := os.FindProcess(pid)
	if err != nil {
		return nil, err
	}
	return func() { _ = process.Signal(stopChunkErrorsSignal) }, process.Signal(startChunkErrorsSignal) // stop fails only if the process has ended
}

// injectReadErrors makes each pread(2) of process pid fail with EIO until stop is called. Sockets and mapped files are not affected.
func injectReadErrors(pid int) (stop func(), err error) {
	command := exec.Command("strace", "-f", "-p", strconv.Itoa(pid), "-o", "/dev/null", "-e", "trace=pread64", "-e", "inject=pread64:error=EIO")
	diagnostics, err := command.StderrPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("%s needs strace: %w", scenario.ActionFailReads, err)
	}
	stop = sync.OnceFunc(func() {
		_ = command.Process.Signal(syscall.SIGTERM) // strace detaches; it has already ended if pid has
		_, _ = io.Copy(io.Discard, diagnostics)
		_ = command.Wait()
	})
	if line, _ := bufio.NewReader(diagnostics).ReadString('\n'); !strings.Contains(line, " attached") {
		stop()
		return nil, fmt.Errorf("%s needs the permission to trace process %d: %s", scenario.ActionFailReads, pid, strings.TrimSpace(line))
	}
	return stop, nil
}
