// Package survival judges whether the node would survive the loss of a zone, or of a member without one. It does no I/O.
package survival

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/dustin/go-humanize"

	"ledgersync/internal/coordinator/inventory"
	"ledgersync/internal/wire/protocol"
)

// minDomainCount is the number of failure domains from which the votes can be spread so that none has a majority.
const minDomainCount = 3

// Member is a store or a configured coordinator, connected or not.
type Member struct {
	IsStore bool
	Name    string
	// Zone is empty without --zone, or if no leader has heard the member.
	Zone        string
	IsConnected bool
	// CanVote is true if the member is connected and can write its record.
	CanVote bool

	// The other fields are for a store. IsWritable is true if it accepts new segments.
	IsWritable, IsDraining bool
	// AvailableBytes is the space that copies of old segments may take.
	AvailableBytes int64
}

// GetLabel returns the form that protocol.Status.Voters has.
func (m Member) GetLabel() string {
	if m.IsStore {
		return "store " + m.Name
	}
	return "coordinator " + m.Name
}

// getDomain names what fails together with the member.
func (m Member) getDomain() string {
	if m.Zone == "" {
		return m.GetLabel()
	}
	return "zone " + m.Zone
}

// Node is what decides whether a loss is survived.
type Node struct {
	Members []Member
	// Voters is protocol.Status.Voters.
	Voters   []string
	Replicas int
	// ConfinedCounts is that of inventory.Placement.
	ConfinedCounts map[string]int
	Holdings       []inventory.Holding
	// HasJustChanged is true if the members or the voters have. A listed voter may then be a
	// process that has been restarted, and a change of the voters needs the previous ones too.
	HasJustChanged bool
}

// RecallZones gives the absent members their last zones, which zones holds by label.
func (n *Node) RecallZones(zones map[string]string) {
	for index, member := range n.Members {
		if !member.IsConnected {
			n.Members[index].Zone = cmp.Or(member.Zone, zones[member.GetLabel()])
		}
	}
}

const changeRisk = "the members or the voters have just changed, and the votes may still move"

// risk is one reason why the node would not survive a loss.
type risk struct {
	message string
	// isAvoidable is true if queries would fail, and would not once every member runs and the votes and the copies have moved.
	isAvoidable bool
}

// listRisks judges the loss of the failure domain of lost.
func (n *Node) listRisks(lost Member) (risks []risk) {
	add := func(isAvoidable bool, format string, arguments ...any) {
		risks = append(risks, risk{fmt.Sprintf(format, arguments...), isAvoidable})
	}
	isLost := func(member Member) bool { return member.getDomain() == lost.getDomain() }
	countOthers := func(isCounted func(Member) bool) int {
		return n.count(func(member Member) bool { return !isLost(member) && isCounted(member) })
	}
	canSpreadVotes := n.countDomains(func(Member) bool { return true }) >= minDomainCount
	if voteCount := countOthers(func(member Member) bool { return member.CanVote && n.isVoter(member) }); 2*voteCount <= len(n.Voters) {
		add(canSpreadVotes, "only %d of the %d voters would still work", voteCount, len(n.Voters))
	}
	if countOthers(isConnectedCoordinator) == 0 {
		add(false, "no coordinator is connected in another zone")
	}
	if confinedCount := n.ConfinedCounts[lost.Zone]; confinedCount > 0 {
		canSpreadCopies := n.countDomains(func(member Member) bool { return member.IsStore && !member.IsDraining }) > 1
		add(canSpreadCopies, "%d segments have no connected copy in another zone", confinedCount)
	}
	if writableCount := countOthers(func(member Member) bool { return member.IsWritable }); writableCount < n.Replicas {
		add(false, "the other zones have %d writable stores for %d replicas", writableCount, n.Replicas)
	} else if missingBytes := n.ComputeMissingBytes(isLost); missingBytes > 0 {
		add(false, "the other zones lack %s to restore its copies", humanize.IBytes(uint64(missingBytes)))
	}
	if n.HasJustChanged {
		add(canSpreadVotes, changeRisk)
	}
	return risks
}

func isConnectedCoordinator(member Member) bool {
	return !member.IsStore && member.IsConnected
}

func (n *Node) isVoter(member Member) bool { return slices.Contains(n.Voters, member.GetLabel()) }

func (n *Node) count(isCounted func(Member) bool) (count int) {
	for _, member := range n.Members {
		if isCounted(member) {
			count++
		}
	}
	return count
}

// countDomains counts a member whose zone is unknown as a domain of its own, since it may be in any.
func (n *Node) countDomains(isCounted func(Member) bool) int {
	domains := map[string]bool{}
	for _, member := range n.Members {
		if isCounted(member) {
			domains[member.getDomain()] = true
		}
	}
	return len(domains)
}

// listDomains returns one member of each failure domain for which isListed is true of some member, by the domain's name.
func (n *Node) listDomains(isListed func(Member) bool) (members []Member) {
	byDomain := map[string]Member{}
	for _, member := range n.Members {
		if isListed(member) {
			byDomain[member.getDomain()] = member
		}
	}
	for _, domain := range slices.Sorted(maps.Keys(byDomain)) {
		members = append(members, byDomain[domain])
	}
	return members
}

// ListZones returns protocol.Status.Zones.
func (n *Node) ListZones() []protocol.ZoneStatus {
	zones := []protocol.ZoneStatus{}
	for _, lost := range n.listDomains(func(member Member) bool { return member.Zone != "" }) {
		countInZone := func(isCounted func(Member) bool) int {
			return n.count(func(member Member) bool { return member.Zone == lost.Zone && isCounted(member) })
		}
		zone := protocol.ZoneStatus{
			Name: lost.Zone, Coordinators: countInZone(isConnectedCoordinator), Voters: countInZone(n.isVoter), Risks: []string{},
			Stores: countInZone(func(member Member) bool { return member.IsStore && member.IsConnected }),
		}
		for _, risk := range n.listRisks(lost) {
			zone.Risks = append(zone.Risks, risk.message)
		}
		zone.SurvivesLoss = len(zone.Risks) == 0
		zones = append(zones, zone)
	}
	return zones
}

// ListRestartRisks returns protocol.Status.RestartRisks.
func (n *Node) ListRestartRisks() []string {
	messages := []string{}
	// With one copy of each segment, no wait makes a restart safe.
	if n.Replicas < 2 {
		return messages
	}
	// The loss of a member without a zone and a vote changes nothing that another's would not.
	for _, lost := range n.listDomains(func(member Member) bool { return member.Zone != "" || n.isVoter(member) }) {
		for _, risk := range n.listRisks(lost) {
			message := fmt.Sprintf("without %s, %s", lost.getDomain(), risk.message)
			if risk.message == changeRisk {
				message = changeRisk
			}
			if risk.isAvoidable && !slices.Contains(messages, message) {
				messages = append(messages, message)
			}
		}
	}
	return messages
}

// ComputeMissingBytes returns how much space the other stores lack to restore the replicas without those for which
// isLeaving is true, or 0. It needs only Members, Replicas and Holdings. With over two replicas the result may be too low.
func (n *Node) ComputeMissingBytes(isLeaving func(Member) bool) int64 {
	availableBytes, isStaying := map[string]int64{}, map[string]bool{}
	var totalAvailableBytes, totalBytes int64
	for _, member := range n.Members {
		if !member.IsStore || isLeaving(member) {
			continue
		}
		isStaying[member.Name] = true
		if member.IsWritable {
			availableBytes[member.Name] = member.AvailableBytes
			totalAvailableBytes += member.AvailableBytes
		}
	}
	// excludedBytes holds, by store, the needed copies that it cannot take since it has those segments.
	excludedBytes := map[string]int64{}
	for _, holding := range n.Holdings {
		keepers := slices.DeleteFunc(slices.Clone(holding.StoreNames), func(name string) bool { return !isStaying[name] })
		if len(keepers) == len(holding.StoreNames) {
			continue
		}
		neededBytes := int64(max(n.Replicas-len(keepers), 0)) * holding.SizeBytes
		totalBytes += neededBytes
		for _, name := range keepers {
			excludedBytes[name] += neededBytes
		}
	}
	missingBytes := max(totalBytes-totalAvailableBytes, 0)
	for name, sizeBytes := range excludedBytes {
		missingBytes = max(missingBytes, sizeBytes-(totalAvailableBytes-availableBytes[name]))
	}
	return missingBytes
}
