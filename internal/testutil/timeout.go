//go:build !race

package testutil

// TimeoutFactor multiplies the timeouts that only end a hanging test. It is larger under the race detector.
const TimeoutFactor = 1
