package main

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

func TestTrustedHeaderOfAnUnknownProtocolAsksForAnUpgrade(t *testing.T) {
	t.Parallel()
	source := generatortest.Generate(t, 255, 1)
	stateFile, err := os.ReadFile(filepath.Join(source.ArchiveDirectory, archive.RootStatePath))
	if err != nil {
		t.Fatal(err)
	}
	checkpoint := chain.Batch{Snapshot: &chain.Snapshot{State: bytes.Replace(stateFile, []byte(": 255,"), []byte(": 319,"), 1)}}
	hash := source.Manifest.TipHash
	for sequence := chain.Sequence(256); sequence <= 319; sequence++ {
		record := archive.EncodeHeaderRecord(append(append(binary.BigEndian.AppendUint32(nil, 99), hash[:]...), "new form"...))
		checkpoint.Ledgers, hash = append(checkpoint.Ledgers, chain.Ledger{Sequence: sequence, Header: record}), chain.Hash(record)
	}
	if _, err := generator.WriteCheckpoint(source.ArchiveDirectory, checkpoint); err != nil {
		t.Fatal(err)
	}
	if err := generator.WriteRootState(source.ArchiveDirectory, checkpoint.Snapshot.State); err != nil {
		t.Fatal(err)
	}
	arguments := []string{"--mirror", source.ArchiveDirectory, "--trusted-hash", "319:" + hash.String()}
	for _, output := range []string{
		startCommand(t, append([]string{"check"}, arguments...)...).requireExit(t, exitFailure, "protocol 99", "upgrade ledgersync"),
		startCommand(t, append([]string{"sync", "--data", t.TempDir(), "--listen", "127.0.0.1:0", "--workers", "2", "--exit-when-synced"}, arguments...)...).
			requireExit(t, exitFailure, "halted at ledger 255", "protocol 99", "upgrade ledgersync"),
	} {
		if strings.Contains(output, "no good copy") || strings.Contains(output, "mirrors lack") {
			t.Errorf("expected no blame of the mirror, actual output:\n%s", output)
		}
	}
}
