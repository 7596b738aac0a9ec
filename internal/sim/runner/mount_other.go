//go:build !linux

package runner

import "errors"

func mountDisk(string, int) error { return errors.ErrUnsupported }

func unmountDisk(string) {}
