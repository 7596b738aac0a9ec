//go:build race

package testutil

// TimeoutFactor multiplies the timeouts that only end a hanging test. The race detector slows the work about tenfold.
const TimeoutFactor = 4
