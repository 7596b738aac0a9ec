package vfs

import "time"

// FileOrigin is the metadata of a file that a copy of its content does not preserve.
type FileOrigin struct {
	// FileID differs between a file and each copy of it. It survives a rename and a reboot, and a snapshot of the block device.
	FileID string
	// MountID differs after each reboot, and after each mount of the file system.
	MountID string
	// ChangeTime is when the content or the metadata last changed.
	ChangeTime time.Time
}
