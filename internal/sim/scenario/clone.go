package scenario

import "fmt"

// Values of Clone.From.
const (
	CloneFromNode   = "node"
	CloneFromBackup = "backup"
)

// ActionDamage flips a byte in every copy of one segment of a clone's source.
const ActionDamage = "damage"

// Clone makes the cluster take its history from a node that has synced the generated archive, or from a backup of it.
type Clone struct {
	From   string `json:"from"`
	Stores int    `json:"stores,omitempty"` // of the source; 0 means 1
	// SegmentDelayMilliseconds is the time that the link to a source node takes for each segment, one at a time.
	SegmentDelayMilliseconds int           `json:"segment_delay_ms,omitempty"`
	Faults                   []SourceFault `json:"faults,omitempty"`
}

// SourceFault is a fault of a clone's source. ActionDamage hits the segment at the fraction At of the chain before
// the clone starts. The other actions hit all stores of a source node, or the link to them, once it has sent that share of the segments.
type SourceFault struct {
	Action string  `json:"action"`
	At     float64 `json:"at"`
	// DurationMilliseconds is nil for a fault that never ends.
	DurationMilliseconds *int `json:"duration_ms,omitempty"`
}

func (s *Scenario) validateClone(v *validator) {
	if s.Clone == nil {
		return
	}
	checkChoice(v, "clone.from", s.Clone.From, CloneFromNode, CloneFromBackup)
	checkRange(v, "clone.stores", s.Clone.Stores, 0, MaxProcessesPerRole)
	checkRange(v, "clone.segment_delay_ms", s.Clone.SegmentDelayMilliseconds, 0, MaxMilliseconds)
	actions := []string{ActionDamage}
	if s.Clone.From == CloneFromNode {
		actions = append(actions, ActionKill, ActionPause, ActionPartition)
	}
	for index, fault := range s.Clone.Faults {
		key := fmt.Sprintf("clone.faults[%d].", index)
		checkChoice(v, key+"action", fault.Action, actions...)
		checkRange(v, key+"at", fault.At, 0, 1)
		if fault.DurationMilliseconds != nil {
			checkRange(v, key+"duration_ms", *fault.DurationMilliseconds, 0, MaxMilliseconds)
		}
	}
}
