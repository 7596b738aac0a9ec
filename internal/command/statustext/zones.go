package statustext

import (
	"strings"

	"ledgersync/internal/wire/protocol"
)

func formatPlacement(placement protocol.PlacementStatus) string {
	text := formatCount(placement.Groups) + " replica groups"
	if placement.SegmentsMisplaced > 0 {
		text += ", " + formatCount(placement.SegmentsMisplaced) + " segments outside them"
	}
	if placement.SegmentsSharingZone > 0 {
		text += ", " + formatCount(placement.SegmentsSharingZone) + " segments with copies that share a zone"
	}
	return text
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
