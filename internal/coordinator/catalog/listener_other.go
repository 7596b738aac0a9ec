//go:build !linux

package catalog

import "time"

// setUserTimeout does nothing, since TCP_USER_TIMEOUT is specific to Linux.
func setUserTimeout(uintptr, time.Duration) error { return nil }
