//go:build !linux

package runner

import "errors"

func mountDisk(string, int) error { return errors.ErrUnsupported }

func unmountDisk(string) {}

func findSocket(portPair) (string, error) { return "", errors.ErrUnsupported }

func injectWriteErrors(int) (func(), error) { return nil, errors.ErrUnsupported }
