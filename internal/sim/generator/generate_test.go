package generator_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

var testParameters = scenario.Chain{
	Seed: 7, Ledgers: 700, Accounts: 400, Zipf: 1.1, FailedTxFraction: 0.16,
	Load: []scenario.LoadPoint{{0, 0}, {0.2, 0}, {0.6, 10}, {1, 10}},
}

// hashFiles returns the hash of each file below directory by its relative path.
func hashFiles(t *testing.T, directory string) map[string]chain.Hash {
	t.Helper()
	hashes := map[string]chain.Hash{}
	err := fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(filepath.Join(directory, path))
		hashes[path] = sha256.Sum256(data)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return hashes
}

func verifyWithArchivist(t *testing.T, directory string) {
	t.Helper()
	if output, err := exec.CommandContext(t.Context(), "go", "tool", "stellar-archivist", "scan", "--verify", "file://"+directory).CombinedOutput(); err != nil {
		t.Fatalf("stellar-archivist scan --verify %s: %v\n%s", directory, err, output)
	}
}

func TestGenerateIsIndependentOfCoreCount(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for _, parameters := range []scenario.Chain{testParameters, generatortest.NewPublicParameters(testParameters.Ledgers, 5)} {
		runtime.GOMAXPROCS(1)
		expected := hashFiles(t, generatortest.GenerateFrom(t, parameters).Directory)
		runtime.GOMAXPROCS(7)
		if actual := hashFiles(t, generatortest.GenerateFrom(t, parameters).Directory); !maps.Equal(expected, actual) {
			t.Errorf("the %d files of GOMAXPROCS=1 differ from the %d files of GOMAXPROCS=7", len(expected), len(actual))
		}
	}
}

// The hash is that of the first release, whose chains users have kept.
func TestPaymentsChainKeepsItsBytes(t *testing.T) {
	const expected = "ece8534118bb5a8ac9bc0162502c38f4d5d21f4a463a1d10bfd737902f941690"
	if actual := generatortest.GenerateFrom(t, testParameters).Manifest.TipHash.String(); actual != expected {
		t.Errorf("tip hash: expected %s, actual %s", expected, actual)
	}
}

func TestChainAndForkPassArchivist(t *testing.T) {
	generated := generatortest.GenerateFrom(t, testParameters)
	verifyWithArchivist(t, generated.ArchiveDirectory)
	original := hashFiles(t, generated.ArchiveDirectory)
	for fraction, firstCheckpoint := range map[float64]chain.Sequence{0: 63, 0.1: 127, 0.5: 383, 1: 639} {
		t.Run(fmt.Sprint(fraction), func(t *testing.T) {
			overlay := filepath.Join(t.TempDir(), "archive")
			if err := os.CopyFS(overlay, os.DirFS(generated.ArchiveDirectory)); err != nil {
				t.Fatal(err)
			}
			if err := generator.GenerateFork(t.Context(), generated.Directory, fraction, overlay, nil); err != nil {
				t.Fatal(err)
			}
			verifyWithArchivist(t, overlay)
			fork := hashFiles(t, overlay)
			for checkpoint := chain.Sequence(63); checkpoint <= testParameters.Ledgers; checkpoint += chain.CheckpointLedgers {
				path := archive.GetCheckpointPath(archive.CategoryLedger, checkpoint)
				if expected, actual := checkpoint >= firstCheckpoint, fork[path] != original[path]; expected != actual {
					t.Errorf("%s differs: expected %t, actual %t", path, expected, actual)
				}
			}
		})
	}
}

func TestStreamResumesFromEveryCheckpoint(t *testing.T) {
	checkResumption(t, testParameters)
	checkResumption(t, generatortest.NewPublicParameters(testParameters.Ledgers, 8))
	checkResumption(t, generatortest.NewContractParameters(testParameters.Ledgers, 8))
}

func checkResumption(t *testing.T, parameters scenario.Chain) {
	t.Helper()
	generated := generatortest.GenerateFrom(t, parameters)
	closeUpTo := func(start, last chain.Sequence) chain.Hash {
		stream, err := generator.OpenStream(t.Context(), generator.StreamOptions{
			Chain: parameters, Start: start, ArchiveDirectories: []string{generated.ArchiveDirectory},
		})
		if err != nil {
			t.Fatal(err)
		}
		defer stream.Close()
		for {
			ledger, err := stream.CloseLedger(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			if ledger.Snapshot.Release(); ledger.Sequence == last {
				return ledger.Hash
			}
		}
	}
	anchors, err := archive.LoadAnchors(generated.TrustedHashesPath, nil)
	if err != nil || len(anchors) != 10 {
		t.Fatalf("trusted hashes: expected 10, actual %d, error %v", len(anchors), err)
	}
	anchors = append(anchors, chain.Anchor{Ledger: 800, Hash: closeUpTo(0, 800)})
	for index, next := range anchors[1:] {
		if actual := closeUpTo(anchors[index].Ledger, next.Ledger); actual != next.Hash {
			t.Errorf("ledger %d from checkpoint %d: expected %s, actual %s", next.Ledger, anchors[index].Ledger, next.Hash, actual)
		}
	}
}

func TestGenerateResumesOnlyItsOwnDirectory(t *testing.T) {
	directory := t.TempDir()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	if _, err := generator.Generate(ctx, testParameters, directory, func(generator.Progress) { cancel() }); !errors.Is(err, context.Canceled) {
		t.Fatalf("canceled generation: expected context.Canceled, actual %v", err)
	}
	if _, err := generator.ReadManifest(directory); err == nil {
		t.Error("ReadManifest accepted an incomplete directory")
	}
	other := testParameters
	other.Zipf = 1.2
	if _, err := generator.Generate(t.Context(), other, directory, nil); !errors.Is(err, generator.ErrDirectoryNotEmpty) {
		t.Errorf("other chain: expected ErrDirectoryNotEmpty, actual %v", err)
	}
	if _, err := generator.Generate(t.Context(), testParameters, directory, nil); err != nil {
		t.Fatal(err)
	}
	if !maps.Equal(hashFiles(t, directory), hashFiles(t, generatortest.GenerateFrom(t, testParameters).Directory)) {
		t.Error("the repeated generation differs from a fresh one")
	}
}

func TestGenerateRemovesTheTemporaryFilesOfAKilledRun(t *testing.T) {
	directory, expected := t.TempDir(), hashFiles(t, generatortest.GenerateFrom(t, testParameters).Directory)
	for _, path := range []string{"manifest.json.1f.tmp", "archive/bucket/00/bucket-00.xdr.gz.2e.tmp"} {
		if _, err := generator.WriteBytes(filepath.Join(directory, path), nil); err != nil {
			t.Fatal(err)
		}
		if _, err := generator.Generate(t.Context(), testParameters, directory, nil); err != nil {
			t.Fatalf("with %s: %v", path, err)
		}
		if !maps.Equal(hashFiles(t, directory), expected) {
			t.Errorf("with %s: the files differ from those of a fresh generation", path)
		}
	}
}

// Directories from other builds and platforms must continue identically. A
// deliberate change of the chain increments formatVersion and updates this hash.
func TestChainIsStable(t *testing.T) {
	const expected = "ece8534118bb5a8ac9bc0162502c38f4d5d21f4a463a1d10bfd737902f941690"
	if actual := generatortest.GenerateFrom(t, testParameters).Manifest.TipHash.String(); actual != expected {
		t.Errorf("hash of ledger %d: expected %s, actual %s", testParameters.Ledgers, expected, actual)
	}
}
