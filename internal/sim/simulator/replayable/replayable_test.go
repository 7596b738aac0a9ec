package replayable

import (
	"context"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

var initializationTime = time.Now()

func TestSeedFixesTheOrderOfEvents(t *testing.T) {
	if os.Getenv(seedVariable) != "" {
		Run(t, func(*testing.T) { fmt.Printf("%x\n", hashEvents()) })
		return
	}
	binaryPath, err := Build(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	runChild := func(seed uint64, variables ...string) string {
		command := NewCommand(t.Context(), binaryPath, t.Name(), t.TempDir(), seed)
		command.Env = append(command.Env, variables...)
		output, err := command.CombinedOutput()
		if err != nil {
			t.Fatalf("seed %d with %v: %v\n%s", seed, variables, err, output)
		}
		return string(output)
	}
	expected := runChild(1)
	for _, variable := range []string{"GOGC=1", "GOGC=off", "GODEBUG=gcstoptheworld=1", "GODEBUG=asyncpreemptoff=1"} {
		if actual := runChild(1, variable); actual != expected {
			t.Errorf("output with %s: expected %q, actual %q", variable, expected, actual)
		}
	}
	if runChild(2) == expected {
		t.Errorf("seeds 1 and 2 both give %q", expected)
	}
}

// hashEvents returns a hash of everything that varies in the stock runtime.
func hashEvents() []byte {
	var mutex sync.Mutex
	digest := sha256.New()
	record := func(values ...any) {
		mutex.Lock()
		defer mutex.Unlock()
		fmt.Fprintln(digest, values...)
	}
	var group sync.WaitGroup
	var pool sync.Pool
	ctx, cancel := context.WithCancel(context.Background())
	for index := range 40 {
		group.Go(func() {
			child, stop := context.WithCancel(ctx)
			defer stop()
			for range 5 {
				select {
				case <-time.After(time.Second):
					record(index, "first")
				case <-time.NewTimer(time.Second).C:
					record(index, "second")
				}
				pool.Put(&index)
				record(index, rand.Uint64(), cryptorand.Text(), listKeysInMapOrder(), pool.Get() == nil, describeFile())
				runtime.Gosched()
			}
			<-child.Done()
			record(index, time.Now(), runtime.NumCPU())
		})
	}
	time.Sleep(time.Minute)
	record(listKeysOfLargeMap(), time.Since(initializationTime))
	cancel()
	group.Wait()
	return digest.Sum(nil)
}

func listKeysInMapOrder() (order []int) {
	type compositeKey struct {
		name  string
		block any
	}
	pointers, composites := map[*[2048]byte]int{}, map[compositeKey]int{}
	next, stop := iter.Pull(slices.Values(make([]struct{}, 100)))
	defer stop()
	for _, hasMore := next(); hasMore; _, hasMore = next() {
		block := new([2048]byte)
		pointers[block] = len(pointers)
		composites[compositeKey{fmt.Sprint(len(composites) % 3), block}] = len(composites)
	}
	for block, index := range pointers {
		order = append(order, index, composites[compositeKey{fmt.Sprint(index % 3), block}])
	}
	for _, index := range composites {
		order = append(order, index)
	}
	return order
}

// listKeysOfLargeMap uses a map whose table must split.
func listKeysOfLargeMap() []string {
	set := map[string]bool{}
	for index := range 100_000 {
		set[fmt.Sprint(index)] = true
	}
	return slices.Collect(maps.Keys(set))
}

func describeFile() string {
	file, err := os.CreateTemp("", "")
	if err != nil {
		panic(err)
	}
	defer file.Close()
	info, _ := file.Stat()
	return fmt.Sprint(file.Name(), info.ModTime())
}

func TestUnknownSourceIsRefused(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, patches[0].path)
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, []byte("package runtime\n"), 0o644); err != nil {
		t.Fatal(err)
	}
	if _, err := applyPatches(directory); err == nil || !strings.Contains(err.Error(), "GOTOOLCHAIN") {
		t.Errorf("expected an error that names GOTOOLCHAIN, actual %v", err)
	}
}
