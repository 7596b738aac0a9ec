package config

import (
	"bytes"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"text/template"

	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/wire/transport"
)

// FileName is the name of the configuration file that CreateFiles writes.
const FileName = "ledgersync.toml"

//go:embed template.toml
var templateText string

// formatTOML formats a string or a list of strings, whose JSON form is valid TOML.
func formatTOML(value any) (string, error) {
	var text strings.Builder
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(value)
	return strings.TrimSpace(text.String()), err
}

// CreateFiles writes a commented configuration file, with a new node_id and the names of the
// stores, a new secret and its worker's secret into directory. Settings that node lacks are left as comments. If any file
// exists it writes nothing and fails with fs.ErrExist.
func CreateFiles(directory string, coordinatorAddresses []string, node Node) error {
	membership := Membership{CoordinatorAddresses: coordinatorAddresses, SecretFile: SecretFileName}
	if err := membership.checkAddresses(); err != nil {
		return err
	}
	if err := errors.Join(CheckCoordinatorCount("the number of --coordinator-addresses", len(coordinatorAddresses)), node.ResolveCounts()); err != nil {
		return err
	}
	for index := len(node.StoreNames); index < node.Stores; index++ {
		node.StoreNames = append(node.StoreNames, GetStoreName(index))
	}
	mirrors, err := node.ResolveMirrors()
	if err != nil {
		return err
	}
	if _, err := node.resolveMetaSources(); err != nil {
		return err
	}
	if node.TrustedHashesFile != "" {
		if node.TrustedHashesFile, err = filepath.Abs(node.TrustedHashesFile); err != nil {
			return err
		}
	}
	if err := node.Clone.relocatePaths(directory); err != nil {
		return err
	}
	var content bytes.Buffer
	parsed := template.Must(template.New(FileName).Funcs(template.FuncMap{"toml": formatTOML}).Parse(templateText))
	values := map[string]any{"NodeID": GenerateNodeID(), "Membership": membership, "Node": node, "Mirrors": mirrors}
	if err := parsed.Execute(&content, values); err != nil {
		return err
	}
	path := filepath.Join(directory, FileName)
	for _, path := range []string{path, filepath.Join(directory, WorkerSecretFileName)} {
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%s: %w", path, fs.ErrExist)
		}
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	if err := transport.CreateSecretFile(filepath.Join(directory, SecretFileName)); err != nil {
		return err
	}
	if _, err := UpdateSecretFiles(filepath.Join(directory, SecretFileName), nil); err != nil {
		return err
	}
	return vfs.WritePrivateFile(path, content.Bytes()) // a URL may hold credentials
}

// CheckCoordinatorCount returns an error that names subject unless count is 1 or 3.
func CheckCoordinatorCount(subject string, count int) error {
	if count != 1 && count != 3 {
		return fmt.Errorf("%s is %d, expected 1 or 3", subject, count)
	}
	return nil
}
