package vfs

import "os"

// privateOS creates files that only their owner can read.
type privateOS struct{ OS }

func (privateOS) Create(path string) (File, error) {
	_ = os.Remove(path) // a leftover may have a wider mode; O_EXCL reports a failure
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	return &osFile{file: file}, nil
}

// WritePrivateFile publishes content at path with mode 0600.
func WritePrivateFile(path string, content []byte) error {
	return WriteFile(privateOS{}, path, content)
}
