package mirror

import "ledgersync/internal/wire/protocol"

// IsCapChange reports whether config is only a mirror's name with caps, so that a known mirror keeps its credentials.
func IsCapChange(config protocol.MirrorConfig) bool {
	return IsName(config.URL) && (config.MaxConcurrency != 0 || config.MaxMbitPerSecond != 0)
}
