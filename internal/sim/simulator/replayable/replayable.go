// Package replayable builds a test binary in which a seed fixes everything that happens in a testing/synctest bubble: the
// order of goroutines, of select cases, of timers and of map keys, and random numbers. The binary sees nothing of the machine.
// It is built with "go test -overlay" from the installed Go's source, with the changes of patches.go. See journal/replayable-runs.md.
package replayable

import (
	"context"
	"embed"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"
)

const (
	// seedVariable is also read by overlay/runtime.go.txt.
	seedVariable    = "LEDGERSYNC_SCHEDULE_SEED"
	descriptorLimit = 4096
)

// StartTime is the virtual time at which [Run] calls its function.
var StartTime = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)

//go:embed overlay
var overlayFiles embed.FS

// Build compiles the tests of the package in the current directory, and returns the path of the binary, which is in the empty
// outputDirectory. The binary has the race detector if the caller has it. The first build compiles the whole standard library.
func Build(ctx context.Context, outputDirectory string) (binaryPath string, err error) {
	installedRoot, err := exec.CommandContext(ctx, "go", "env", "GOROOT").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOROOT: %w", err)
	}
	// The go command refuses an overlay of the module cache, which is where it keeps a toolchain that it has downloaded.
	root := filepath.Join(outputDirectory, "goroot")
	if err := os.Symlink(strings.TrimSpace(string(installedRoot)), root); err != nil {
		return "", err
	}
	overlayPath, err := writeOverlay(filepath.Join(root, "src"), outputDirectory)
	if err != nil {
		return "", err
	}
	binaryPath = filepath.Join(outputDirectory, "replayable.test")
	command := exec.CommandContext(ctx, filepath.Join(root, "bin", "go"), "test", "-c", "-vet=off", "-trimpath",
		"-ldflags=-w", fmt.Sprint("-race=", hasRaceDetector()), "-overlay", overlayPath, "-o", binaryPath)
	command.Env = append(os.Environ(), "GOROOT="+root, "GOTOOLCHAIN=local", "GOFLAGS=-buildvcs=false")
	if !hasRaceDetector() {
		command.Env = append(command.Env, "CGO_ENABLED=0")
	}
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build the replayable test binary: %w\n%s", err, output)
	}
	return binaryPath, nil
}

func hasRaceDetector() bool {
	info, _ := debug.ReadBuildInfo()
	return info != nil && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// writeOverlay writes the changed files of sourceDirectory, and returns the path of their list for the flag -overlay.
func writeOverlay(sourceDirectory, outputDirectory string) (string, error) {
	contents, err := applyPatches(sourceDirectory)
	if err != nil {
		return "", err
	}
	replacements := map[string]string{}
	for path, content := range contents {
		outputPath := filepath.Join(outputDirectory, strings.ReplaceAll(path, "/", "-"))
		replacements[filepath.Join(sourceDirectory, path)] = outputPath
		if err := os.WriteFile(outputPath, []byte(content), 0o644); err != nil {
			return "", err
		}
	}
	encoded, _ := json.Marshal(map[string]any{"Replace": replacements}) // Strings always encode.
	overlayPath := filepath.Join(outputDirectory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, encoded, 0o644)
}

// applyPatches returns the content of each changed or added file, by its path within sourceDirectory.
func applyPatches(sourceDirectory string) (map[string]string, error) {
	contents := map[string]string{}
	for path, name := range addedFiles {
		content, err := overlayFiles.ReadFile(name)
		if err != nil {
			return nil, err
		}
		contents[path] = string(content)
	}
	for _, p := range patches {
		if contents[p.path] == "" {
			content, err := os.ReadFile(filepath.Join(sourceDirectory, p.path))
			if err != nil {
				return nil, err
			}
			contents[p.path] = string(content)
		}
		if count := strings.Count(contents[p.path], p.original); count != p.count {
			return nil, fmt.Errorf("%s of %s has %q %d times, expected %d; set GOTOOLCHAIN to the version in go.mod, "+
				"or adapt internal/sim/simulator/replayable/patches.go", p.path, runtime.Version(), p.original, count, p.count)
		}
		contents[p.path] = strings.ReplaceAll(contents[p.path], p.original, p.replacement)
	}
	return contents, nil
}

// DurableMutexVariable, in the environment of [NewCommand], lets virtual time advance while a goroutine waits for a sync.Mutex or a
// sync.RWMutex. A run needs it if it blocks a goroutine that may hold any lock. overlay/runtime.go.txt reads it.
const DurableMutexVariable = "LEDGERSYNC_DURABLE_MUTEXES=1"

// NewCommand returns the command that runs one test of a binary from [Build]. The test must use only relative paths, which
// start at directory. Nothing is inherited from the environment.
func NewCommand(ctx context.Context, binaryPath, testName, directory string, seed uint64) *exec.Cmd {
	command := exec.CommandContext(ctx, binaryPath, "-test.run=^"+testName+"$", "-test.timeout=0")
	command.Dir = directory
	// With this PWD, an absolute path is the same in each directory.
	command.Env = []string{fmt.Sprint(seedVariable, "=", seed), "GOMAXPROCS=1", "PWD=/proc/self/cwd", "TMPDIR=.", "TZ=UTC"}
	return command
}

// Run calls test in a bubble, from [StartTime] on. t must be the test of [NewCommand].
func Run(t *testing.T, test func(*testing.T)) {
	seed, err := strconv.ParseUint(os.Getenv(seedVariable), 10, 64)
	if err != nil {
		t.Fatalf("%s: %v", seedVariable, err)
	}
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: descriptorLimit, Max: descriptorLimit}); err != nil {
		t.Fatalf("set the limit of open files to %d: %v", descriptorLimit, err)
	}
	cryptotest.SetGlobalRandom(t, seed)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(StartTime))
		test(t)
	})
}
