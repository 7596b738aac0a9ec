package preflight

import (
	"context"

	"ledgersync/internal/source/datalake"
	"ledgersync/internal/wire/protocol"
)

// checkMetaSource warns of a source that is neither a lake nor Stellar RPC, or that has another network.
func (o *Options) checkMetaSource(ctx context.Context, config protocol.MirrorConfig) {
	probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	switch description, err := datalake.Probe(probeContext, config, o.Passphrase, startTimeout); {
	case err == nil:
		o.informf("meta source %s is %s", datalake.GetName(config.URL), description)
	case ctx.Err() == nil:
		o.warnf("meta source %s: %v", datalake.GetName(config.URL), err)
	}
}
