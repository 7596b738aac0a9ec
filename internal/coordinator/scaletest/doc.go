// Package scaletest drives real coordinators with simulated workers and stores. Its test runs a small
// cluster in virtual time, and its benchmark runs coordinator processes at the size of the public network:
//
//	go test -run '^$' -bench . -benchtime 1x ./internal/coordinator/scaletest [-workers N] [-stores N] [-segments N] [-profiles DIRECTORY]
//
// For each phase it reports the duration, and the leader's CPU time and bytes to the stores and the workers.
package scaletest
