// Package scaletest drives real coordinator processes with simulated workers and
// stores at the size of the public network. It has only a benchmark:
//
//	go test -run '^$' -bench . -benchtime 1x ./internal/coordinator/scaletest
package scaletest
