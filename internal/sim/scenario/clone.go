package scenario

import "fmt"

// Values of Clone.From.
const (
	CloneFromNode   = "node"
	CloneFromBackup = "backup" // in a directory
	CloneFromS3     = "s3"     // a backup behind an S3 endpoint
)

// ActionDamage flips a byte in every copy of one segment of a clone's source.
const ActionDamage = "damage"

// ActionThrottle makes the S3 endpoint of a backup answer every request with 503 SlowDown.
const ActionThrottle = "throttle"

// Clone makes the cluster take its history from a node that has synced the generated archive, or from a backup of it.
type Clone struct {
	From   string `json:"from"`
	Stores int    `json:"stores,omitempty"` // of the source; 0 means 1
	// OmitMirrors gives the cluster no mirror and no segment size, so that replay from a mirror cannot hide a failed clone.
	OmitMirrors bool `json:"omit_mirrors,omitempty"`
	// SegmentDelayMilliseconds is the time that the link to a source node or to S3 takes for each segment, one at a time.
	SegmentDelayMilliseconds int           `json:"segment_delay_ms,omitempty"`
	Faults                   []SourceFault `json:"faults,omitempty"`
}

// SourceFault is a fault of a clone's source. ActionDamage hits the segment at the fraction At of the chain before
// the clone starts. The other actions hit all stores of a source node, or the link to the source, once it has sent that share of the segments.
type SourceFault struct {
	Action string  `json:"action"`
	At     float64 `json:"at"`
	// DurationMilliseconds is nil for a fault that never ends.
	DurationMilliseconds *int `json:"duration_ms,omitempty"`
}

// HasFaults reports whether the source is faulty or its link is slow.
func (c *Clone) HasFaults() bool { return len(c.Faults) > 0 || c.SegmentDelayMilliseconds > 0 }

// UsesMirrors reports whether the cluster is configured with the mirrors.
func (s *Scenario) UsesMirrors() bool { return s.Clone == nil || !s.Clone.OmitMirrors }

func (s *Scenario) validateClone(v *validator) {
	if s.Clone == nil {
		return
	}
	checkChoice(v, "clone.from", s.Clone.From, CloneFromNode, CloneFromBackup, CloneFromS3)
	checkRange(v, "clone.stores", s.Clone.Stores, 0, MaxProcessesPerRole)
	checkRange(v, "clone.segment_delay_ms", s.Clone.SegmentDelayMilliseconds, 0, MaxMilliseconds)
	actions := []string{ActionDamage}
	switch s.Clone.From {
	case CloneFromNode:
		actions = append(actions, ActionKill, ActionPause, ActionPartition)
	case CloneFromS3:
		actions = append(actions, ActionPartition, ActionThrottle)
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
