package scan_test

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/command/scan"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/mirrorserver"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil"
	"ledgersync/internal/testutil/bubble"
)

func TestReferenceArchivesAreClean(t *testing.T) {
	for _, reference := range testutil.ListReferenceArchives(t) {
		report, err := scan.Run(t.Context(), scan.Options{
			URL: reference.Directory, From: reference.Range.First, Anchors: []chain.Anchor{{Ledger: reference.Range.Last, Hash: reference.LastHash}},
		})
		require.NoError(t, err)
		if !report.IsClean || !report.IsAnchored || report.Range != reference.Range || *report.LastHash != reference.LastHash {
			t.Errorf("%s: expected a clean, anchored report, actual %+v", reference.Name, report)
		}
	}
}

func TestDamagedArchives(t *testing.T) {
	generated, other := generatortest.Generate(t, 383, 1), generatortest.Generate(t, 383, 2)
	anchors, err := archive.LoadAnchors(generated.TrustedHashesPath, nil)
	require.NoError(t, err)
	data, err := os.ReadFile(filepath.Join(generated.ArchiveDirectory, archive.RootStatePath))
	require.NoError(t, err)
	state, err := archive.ParseState(data)
	require.NoError(t, err)
	getPath, bucketPath := archive.GetCheckpointPath, archive.GetBucketPath(state.ListBuckets()[0])
	tip := anchors[len(anchors)-1:]

	for name, test := range map[string]struct {
		options                      scan.Options
		removed, truncated, replaced []string // replaced by the file of another chain
		expectedAnchored             []chain.Range
	}{
		"unanchored":                 {},
		"anchor above the range":     {options: scan.Options{From: 70, To: 130, Anchors: tip}, expectedAnchored: []chain.Range{{First: 64, Last: 191}}},
		"anchor below the last file": {options: scan.Options{Anchors: anchors[1:2]}, expectedAnchored: []chain.Range{{First: 1, Last: 127}}},
		"every category": {
			options:          scan.Options{Anchors: tip},
			removed:          []string{getPath(archive.CategoryResults, 63), getPath(archive.CategoryHistory, 127)},
			truncated:        []string{bucketPath, getPath(archive.CategoryTransactions, 383)},
			replaced:         []string{getPath(archive.CategoryTransactions, 191), getPath(archive.CategoryHistory, 255), archive.RootStatePath},
			expectedAnchored: []chain.Range{{First: 1, Last: 383}},
		},
		"missing header file": {
			options:          scan.Options{Anchors: anchors},
			removed:          []string{getPath(archive.CategoryLedger, 191), getPath(archive.CategoryResults, 191), archive.RootStatePath},
			truncated:        []string{getPath(archive.CategoryTransactions, 191)},
			expectedAnchored: []chain.Range{{First: 1, Last: 127}, {First: 192, Last: 383}},
		},
		"header file of another chain": {
			options: scan.Options{Anchors: tip}, replaced: []string{getPath(archive.CategoryLedger, 191)},
			expectedAnchored: []chain.Range{{First: 192, Last: 383}},
		},
		"anchored header file of another chain": {options: scan.Options{Anchors: tip}, replaced: []string{getPath(archive.CategoryLedger, 383)}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			require.NoError(t, os.CopyFS(directory, os.DirFS(generated.ArchiveDirectory)))
			expected := make(map[string]scan.ProblemKind)
			for _, path := range test.removed {
				require.NoError(t, os.Remove(filepath.Join(directory, path)))
				expected[path] = scan.ProblemMissing
			}
			for _, path := range test.truncated {
				require.NoError(t, os.Truncate(filepath.Join(directory, path), 30))
				expected[path] = scan.ProblemBad
			}
			for _, path := range test.replaced {
				data, err := os.ReadFile(filepath.Join(other.ArchiveDirectory, path))
				require.NoError(t, err)
				require.NoError(t, os.WriteFile(filepath.Join(directory, path), data, 0o600))
				expected[path] = scan.ProblemBad
			}
			test.options.URL = directory
			report, err := scan.Run(t.Context(), test.options)
			require.NoError(t, err)
			actual := make(map[string]scan.ProblemKind)
			for _, problem := range report.Problems {
				actual[problem.Path] = problem.Kind
			}
			if !maps.Equal(expected, actual) || report.IsClean != (len(expected) == 0) {
				t.Errorf("problems: expected %v, actual %+v", expected, report.Problems)
			}
			if !slices.Equal(test.expectedAnchored, report.AnchoredRanges) || report.IsAnchored != slices.Equal(test.expectedAnchored, []chain.Range{report.Range}) {
				t.Errorf("anchored ranges: expected %v, actual %v, %t", test.expectedAnchored, report.AnchoredRanges, report.IsAnchored)
			}
		})
	}

	for _, options := range []scan.Options{{URL: "ftp://host"}, {URL: generated.ArchiveDirectory, From: 1000}, {URL: generated.ArchiveDirectory, From: 200, Anchors: anchors[:1]}} {
		if _, err := scan.Run(t.Context(), options); !errors.Is(err, scan.ErrInvalidOptions) {
			t.Errorf("%+v: expected invalid options, actual %v", options, err)
		}
	}
}

func TestScanSlowsDownAfter429(t *testing.T) {
	t.Parallel()
	directory := generatortest.Generate(t, 4095, 1).ArchiveDirectory
	bubble.Run(t, func(t *bubble.T) {
		server, err := mirrorserver.New(mirrorserver.Options{
			Directories: []string{directory},
			Mirror:      scenario.Mirror{LatencyMilliseconds: 5, MaxConcurrentRequests: 6},
		})
		require.NoError(t, err)
		defer server.Close()
		report, err := scan.Run(t.Context(), scan.Options{URL: bubble.StartServer(t, server).URL, Timeout: time.Minute})
		require.NoError(t, err)
		refusalCount := uint64(server.GetCounters().Faults[mirrorserver.CounterConcurrencyLimit])
		if !report.IsClean || refusalCount > report.FilesChecked/10 {
			t.Errorf("expected a clean scan with at most one 429 for ten files, actual %d with %+v", refusalCount, report)
		}
	})
}

func TestDamagedRootStateIsListed(t *testing.T) {
	generated := generatortest.Generate(t, 191, 1)
	anchors, err := archive.LoadAnchors(generated.TrustedHashesPath, nil)
	require.NoError(t, err)
	path := filepath.Join(generated.ArchiveDirectory, archive.RootStatePath)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	for name, damage := range map[string]func(*archive.State){
		"currentLedger is no checkpoint": func(state *archive.State) { state.CurrentLedger = 91 },
		"currentLedger is 0":             func(state *archive.State) { state.CurrentLedger = 0 },
		"networkPassphrase differs":      func(state *archive.State) { state.NetworkPassphrase += "x" },
	} {
		state, err := archive.ParseState(data)
		require.NoError(t, err)
		damage(state)
		require.NoError(t, os.WriteFile(path, state.Encode(), 0o600))
		report, err := scan.Run(t.Context(), scan.Options{URL: generated.ArchiveDirectory, Anchors: anchors})
		if err != nil || report.Range.Last != 191 || len(report.Problems) != 1 || report.Problems[0].Path != archive.RootStatePath {
			t.Errorf("%s: expected a scan to ledger 191 that lists only the root state file, actual %+v, error %v", name, report, err)
		}
	}
}
