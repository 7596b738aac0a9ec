//go:build !linux

package machine

import "time"

// SetBatchScheduling has an effect only on Linux.
func SetBatchScheduling(time.Duration) {}
