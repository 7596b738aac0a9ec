package statustext

import (
	"strings"

	"ledgersync/internal/wire/protocol"

	"github.com/dustin/go-humanize/english"
)

func formatPlacement(placement protocol.PlacementStatus) string {
	text := formatCount(placement.Groups) + " " + english.PluralWord(placement.Groups, "replica group", "")
	if placement.SegmentsMisplaced > 0 {
		text += ", " + formatCount(placement.SegmentsMisplaced) + " segments outside them"
	}
	if placement.SegmentsSharingZone > 0 {
		text += ", " + formatCount(placement.SegmentsSharingZone) + " segments with copies that share a zone"
	}
	return text
}

// formatVoters lists voters, each "ROLE NAME", and omits the role where the name starts with it.
func formatVoters(voters []string) string {
	labels := make([]string, len(voters))
	for index, voter := range voters {
		labels[index] = voter
		if role, name, _ := strings.Cut(voter, " "); strings.HasPrefix(name, role+"-") {
			labels[index] = name
		}
	}
	return strings.Join(labels, ", ")
}

func (t table) addZones(status *protocol.Status) {
	if len(status.Zones) == 0 {
		return
	}
	t.addRow()
	t.addRow("ZONE", "STORES", "COORDINATORS", "VOTERS", "SURVIVES ITS LOSS")
	for _, zone := range status.Zones {
		verdict := "yes"
		if !zone.SurvivesLoss {
			verdict = "no: " + strings.Join(zone.Risks, "; ")
		}
		t.addRow(zone.Name, zone.Stores, zone.Coordinators, zone.Voters, verdict)
	}
}
