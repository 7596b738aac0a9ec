package runner

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cespare/xxhash/v2"
)

// generateOnce returns a directory that generate has filled. With a CacheDirectory, runs with an equal name and key share
// it, and only the first calls generate. Otherwise it is name in the WorkDirectory.
func (o *Options) generateOnce(name string, key any, generate func(directory string) error) (string, error) {
	if o.CacheDirectory == "" {
		directory := filepath.Join(o.WorkDirectory, name)
		return directory, generate(directory)
	}
	encodedKey, err := json.Marshal(key)
	if err != nil {
		return "", err
	}
	directory := filepath.Join(o.CacheDirectory, fmt.Sprintf("%s-%016x", name, xxhash.Sum64(encodedKey)))
	// The marker is empty until the directory is complete.
	marker, err := os.OpenFile(directory+".complete", os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return "", err
	}
	defer marker.Close()
	if err := syscall.Flock(int(marker.Fd()), syscall.LOCK_EX); err != nil {
		return "", fmt.Errorf("lock %s: %w", marker.Name(), err)
	}
	if info, err := marker.Stat(); err != nil || info.Size() > 0 {
		return directory, err
	}
	if err := os.RemoveAll(directory); err != nil {
		return "", err
	}
	if err := generate(directory); err != nil {
		return "", err
	}
	_, err = marker.Write(encodedKey)
	if err == nil && name != cleanRunName && o.OnInputGenerated != nil {
		o.OnInputGenerated()
	}
	return directory, err
}
