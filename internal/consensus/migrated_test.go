package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

func TestColdStartRefusesAMigratedStoreThatNoMemberConfirms(t *testing.T) {
	newReport := func(key memberKey, generation uint64, watermark chain.Sequence, storeAddress string) report {
		store := protocol.StoreMember{Member: protocol.Member{Name: "s0", Address: storeAddress}, State: protocol.MemberActive}
		return report{Node: Node{Process: Process{memberKey: key}}, state: &State{
			Position: Position{Generation: generation, Term: 1, Index: uint64(watermark)},
			Record:   protocol.Record{Watermark: chain.Watermark{Ledger: watermark}, Stores: []protocol.StoreMember{store}},
		}}
	}
	storeKey := memberKey{RoleStore, "s0"}
	for name, test := range map[string]struct {
		store     report
		isRefused bool
	}{
		"ahead at another address":  {newReport(storeKey, 0, 1023, "other"), true},
		"ahead at the same address": {newReport(storeKey, 0, 1023, "own"), false},
		"behind at another address": {newReport(storeKey, 0, 10, "other"), false},
		"not migrated":              {newReport(storeKey, 2, 1023, "other"), false},
	} {
		for generation := range uint64(2) {
			err := new(roster).checkReports([]report{newReport(memberKey{RoleCoordinator, "c0"}, generation, 63, "own"), test.store})
			require.Equal(t, test.isRefused, err != nil, "%s, beside a coordinator of generation %d: %v", name, generation, err)
		}
	}
}
