package runner

import (
	_ "embed"

	"ledgersync/internal/sim/scenario"
)

//go:embed demo.json
var demoFile []byte

// NewDemoScenario returns the scenario of the demo command.
func NewDemoScenario() *scenario.Scenario {
	description, err := scenario.Parse(demoFile)
	if err != nil {
		panic(err)
	}
	return description
}
