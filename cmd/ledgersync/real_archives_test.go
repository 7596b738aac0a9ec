package main

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ledgersync/internal/engine"
	"ledgersync/internal/testutil"
)

func readGzipFile(t *testing.T, path string) []byte {
	t.Helper()
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	reader, err := gzip.NewReader(file)
	if err != nil {
		t.Fatalf("%s: %v", path, err)
	}
	content, err := io.ReadAll(reader)
	if err != nil {
		t.Fatalf("%s: %v", path, err)
	}
	return content
}

func TestRealArchivesAreServedWithIdenticalXDR(t *testing.T) {
	t.Parallel()
	enginesByArchive := map[string][]string{"pubnet-genesis": {engine.NameReplay, engine.NameNone}, "testnet-protocol-22": {engine.NameNone}}
	for _, reference := range testutil.ListReferenceArchives(t) {
		for _, engineName := range enginesByArchive[reference.Name] {
			t.Run(reference.Name+"/"+engineName, func(t *testing.T) {
				node := startCommand(t, "sync", "--data", t.TempDir(), "--mirror", reference.Directory, "--listen", "127.0.0.1:0", "--workers", "2",
					"--engine", engineName, "--segment-ledgers", "64", "--trusted-hash", fmt.Sprintf("%d:%s", reference.Range.Last, reference.LastHash))
				node.waitForOutput(t, fmt.Sprint("Synced to ledger ", reference.Range.Last))
				output := t.TempDir()
				arguments := []string{"export", "--node", node.waitForOutput(t, endpointMarker), "--output", output}
				if reference.Name == "pubnet-genesis" && engineName == engine.NameNone {
					startCommand(t, arguments...).requireExit(t, exitFailure, "--accept-cleared-merges")
					arguments = append(arguments, "--accept-cleared-merges")
				}
				startCommand(t, arguments...).requireExit(t, exitSuccess)
				if err := node.Process.Signal(os.Interrupt); err != nil {
					t.Fatal(err)
				}
				node.requireExit(t, exitSuccess, reference.LastHash.String())

				fileCount := 0
				err := fs.WalkDir(os.DirFS(reference.Directory), ".", func(path string, _ fs.DirEntry, err error) error {
					if strings.HasSuffix(path, ".xdr.gz") && !strings.HasPrefix(path, "scp/") {
						fileCount++
						if !bytes.Equal(readGzipFile(t, filepath.Join(reference.Directory, path)), readGzipFile(t, filepath.Join(output, path))) {
							t.Errorf("%s differs from the reference archive", path)
						}
					}
					return err
				})
				if err != nil || fileCount == 0 {
					t.Fatalf("compared %d files: %v", fileCount, err)
				}
			})
		}
	}
}
