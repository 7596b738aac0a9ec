package recovery

import "slices"

// ListReplacedCoordinators returns the coordinators of the newest record that Config.Coordinators lacks, if they are a
// majority and AcceptReplacement has not been called. They may still lead, and the stores fence them only until
// half are drained or replaced, so a cold start does not end while the result is not empty.
func (m *Machine) ListReplacedCoordinators() []string {
	recorded := m.state.Record.Coordinators
	replaced := slices.DeleteFunc(slices.Clone(recorded), func(address string) bool { return slices.Contains(m.config.Coordinators, address) })
	if m.isReplacementAccepted || len(m.config.Coordinators) == 0 || len(replaced) < getMajority(len(recorded)) {
		return nil
	}
	return replaced
}

// AcceptReplacement records the operator's statement that the coordinators outside this catalog are stopped.
func (m *Machine) AcceptReplacement() { m.isReplacementAccepted = true }
