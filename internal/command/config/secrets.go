package config

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"

	"ledgersync/internal/platform/reload"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/wire/transport"
)

// Names of the secret files that CreateFiles writes.
const (
	SecretFileName       = "secret"
	WorkerSecretFileName = "worker-secret"
)

var errWorkerSecret = errors.New("it is a worker's secret, which cannot act as a store, a coordinator or an operator; " +
	"give the cluster secret")

// SecretEdit returns the new lines of a cluster secret file. In both, the oldest secret is first.
type SecretEdit func(secrets [][]byte) ([][]byte, error)

// AddSecret is the SecretEdit that starts a rotation.
func AddSecret(secrets [][]byte) ([][]byte, error) {
	if len(secrets) > 1 {
		return nil, errors.New("it already has the two secrets of a rotation; finish that with 'ledgersync secret retire'")
	}
	return append(secrets, bytes.TrimSpace(transport.GenerateSecret())), nil
}

// RetireSecret is the SecretEdit that ends a rotation.
func RetireSecret(secrets [][]byte) ([][]byte, error) {
	if len(secrets) == 1 {
		return nil, errors.New("it has only one secret; start a rotation with 'ledgersync secret add'")
	}
	return secrets[1:], nil
}

// GetWorkerSecretPath returns the path of the worker's secret that belongs to the cluster secret at path.
func GetWorkerSecretPath(path string) string {
	return filepath.Join(filepath.Dir(path), WorkerSecretFileName)
}

// UpdateSecretFiles applies edit, unless it is nil, to the cluster secret file at path, and writes
// the worker's secret beside it. It returns the IDs of the secrets.
func UpdateSecretFiles(path string, edit SecretEdit) (ids []string, err error) {
	content, err := reload.ReadFile(path)
	if err != nil {
		return nil, err
	}
	credentials, err := transport.DeriveCredentials(content)
	if err != nil {
		return nil, err
	}
	if credentials.IsWorker() {
		return nil, errWorkerSecret
	}
	if filepath.Base(path) == WorkerSecretFileName {
		return nil, fmt.Errorf("the worker's secret would overwrite it, since it is named %s; rename it", WorkerSecretFileName)
	}
	if edit != nil {
		if credentials, err = editSecretFile(path, content, edit); err != nil {
			return nil, err
		}
	}
	if err := vfs.WritePrivateFile(GetWorkerSecretPath(path), credentials.FormatWorkerSecret()); err != nil {
		return nil, fmt.Errorf("%w; repair the cause, and run 'ledgersync secret derive'", err)
	}
	return credentials.ListSecretIDs(), nil
}

func editSecretFile(path string, content []byte, edit SecretEdit) (*transport.Credentials, error) {
	secrets, err := transport.SplitSecrets(content)
	if err == nil {
		secrets, err = edit(secrets)
	}
	if err == nil {
		path, err = filepath.EvalSymlinks(path) // The target of a link would otherwise keep the old content.
	}
	if err != nil {
		return nil, err
	}
	content = append(bytes.Join(secrets, []byte("\n")), '\n')
	if err := vfs.WritePrivateFile(path, content); err != nil {
		return nil, err
	}
	return transport.DeriveCredentials(content)
}
