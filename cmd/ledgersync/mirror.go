package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"ledgersync/internal/command/preflight"
	"ledgersync/internal/command/statustext"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/source/trust"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// checkAddedMirror probes a URL that the node of leader does not have yet. A
// node that has not started has no status, and then only its trusted hashes are compared.
func checkAddedMirror(command *cobra.Command, leader *transport.LeaderClient, request *protocol.AdminRequest) error {
	config := *request.SetMirror
	if request.IsUnchecked = command.Flag("no-check").Value.String() == "true"; request.IsUnchecked {
		return nil
	}
	var node preflight.RunningNode
	ctx, cancel := context.WithTimeout(command.Context(), statusRetryTimeout)
	defer cancel()
	if page, err := transport.CallLeader[chain.Range, protocol.Page[chain.Anchor]](ctx, leader, protocol.ListTrustedHashesProcedure,
		&chain.Range{First: 1, Last: trust.MaxLedger}); err == nil && len(page.Items) > 0 {
		node.Anchor = page.Items[0]
	}
	if reply, err := fetchAdminStatus(ctx, leader); err == nil {
		status := reply.Status
		name, _ := mirror.NormalizeURL(config.URL) // it has been parsed
		if slices.ContainsFunc(status.Mirrors, func(known protocol.MirrorStatus) bool {
			return known.URL == name && (mirror.IsCapChange(config) || known.Kind == protocol.KindMetaSource)
		}) {
			command.PrintErrf("%s keeps its stored credentials, if it has any.\n", name)
			return nil
		}
		node.Passphrase, node.Halt = status.Identity.Passphrase, status.Halt
		if first := status.Identity.SegmentSize.Range(0); first.Last > 0 && reply.Anchor.Ledger >= first.Last {
			if page, err := transport.CallLeader[chain.Range, protocol.Page[protocol.SegmentBoundaries]](ctx, leader, protocol.ListBoundariesProcedure, &first); err == nil && len(page.Items) > 0 {
				node.Anchor = chain.Anchor{Ledger: first.Last, Hash: page.Items[0].End.HeaderHash}
			}
		}
	}
	if err := preflight.CheckAddedMirror(command.Context(), config, node); err != nil {
		return fmt.Errorf("%s; it was not added (--no-check adds a mirror that this machine cannot reach, and never removes stored credentials)", statustext.Sanitize(err.Error()))
	}
	return nil
}
