//go:build !linux

package vfs

import "os"

// startWriteback has no equivalent outside Linux.
func startWriteback(*os.File, int64, int64) {}

// adviseRandomAccess has no portable equivalent.
func adviseRandomAccess(*os.File) {}

// adviseRead has no portable equivalent.
func adviseRead(*os.File, int64, int64) {}

func syncData(file *os.File) error { return file.Sync() }

// writeDirectly writes nothing outside Linux.
func writeDirectly(*os.File, []byte) int { return 0 }

// isResident is true, since adviseRead could not read the pages ahead.
func isResident([]byte) bool { return true }
