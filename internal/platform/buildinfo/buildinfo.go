// Package buildinfo describes the running binary.
package buildinfo

import (
	"runtime"
	"runtime/debug"
)

// releaseVersion is set by a release build with -ldflags "-X ledgersync/internal/platform/buildinfo.releaseVersion=...".
var releaseVersion string

// Info identifies a build. Commit and CommitTime are empty if it was not made from a git checkout.
type Info struct {
	Version    string `json:"version"`
	Commit     string `json:"commit,omitempty"`
	CommitTime string `json:"commit_time,omitempty"` // RFC 3339
	GoVersion  string `json:"go_version"`
}

// GetInfo returns the description of the running binary.
func GetInfo() Info {
	info := Info{Version: "(devel)", GoVersion: runtime.Version()}
	if build, ok := debug.ReadBuildInfo(); ok {
		if build.Main.Version != "" {
			info.Version = build.Main.Version
		}
		for _, setting := range build.Settings {
			switch setting.Key {
			case "vcs.revision":
				info.Commit = setting.Value
			case "vcs.time":
				info.CommitTime = setting.Value
			}
		}
	}
	if releaseVersion != "" {
		info.Version = releaseVersion
	}
	return info
}
