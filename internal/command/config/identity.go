package config

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/spf13/pflag"

	"ledgersync/internal/migration/configfile"
)

const (
	maxNameBytes = 255
)

// GenerateNodeID returns the node_id of a new node.
func GenerateNodeID() string { return strings.ToLower(rand.Text()) }

// GetStoreName returns the generated name of the store with the given index.
func GetStoreName(index int) string { return "store-" + strconv.Itoa(index) }

// AddNodeIDFlag binds nodeID to the flag of the roles that are members of a node.
func AddNodeIDFlag(flags *pflag.FlagSet, nodeID *string) {
	flags.StringVar(nodeID, "node-id", "", "`ID` of the node, as written by init; a directory or a process with another is refused")
}

// CheckNodeID returns an error that names the remedy unless nodeID is valid.
func CheckNodeID(nodeID string) error {
	if nodeID == "" {
		return errors.New("--node-id is required; 'ledgersync init' writes node_id for a new cluster; " + configfile.UpgradeAdvice)
	}
	return CheckName("--node-id", nodeID)
}

// CheckName returns an error that names subject unless name can be written in a flag, a variable and a list of names.
func CheckName(subject, name string) error {
	isSeparator := func(character rune) bool { return character == ',' || !unicode.IsPrint(character) }
	if name == "" || len(name) > maxNameBytes || strings.ContainsFunc(name, isSeparator) || name != strings.TrimSpace(name) {
		return fmt.Errorf("%s is %.80q, expected 1 to %d printable characters, without a comma or surrounding spaces",
			subject, name, maxNameBytes)
	}
	return nil
}

// RequireStoreNames refuses a cluster whose stores are only counted, since any empty stores would then pass for its members.
func (n *Node) RequireStoreNames() error {
	if len(n.StoreNames) == 0 {
		return errors.New("--store-names is required, since a count no longer selects the members; " +
			"'ledgersync init --stores N' writes store_names for a new cluster; " + configfile.UpgradeAdvice)
	}
	return nil
}

// checkStoreNames removes the spaces around each name, as in "a, b", and validates the names.
func (n *Node) checkStoreNames() error {
	for index, name := range n.StoreNames {
		name = strings.TrimSpace(name)
		if err := CheckName("a name in --store-names", name); err != nil {
			return err
		}
		if slices.Contains(n.StoreNames[:index], name) {
			return fmt.Errorf("--store-names has %q twice, expected distinct names", name)
		}
		n.StoreNames[index] = name
	}
	if len(n.StoreNames) > 0 && len(n.StoreNames) != n.Stores {
		return fmt.Errorf("--store-names has %d names, but --stores is %d; remove --stores", len(n.StoreNames), n.Stores)
	}
	return nil
}

// SelectStoreName returns the name of a store without --name: the only one of storeNames, or the one that is this machine's.
func SelectStoreName(storeNames []string, hostname, port string) (string, error) {
	if len(storeNames) == 1 {
		return strings.TrimSpace(storeNames[0]), nil
	}
	for _, name := range []string{hostname + ":" + port, hostname} {
		if slices.Contains(storeNames, name) {
			return name, nil
		}
	}
	if len(storeNames) == 0 {
		return hostname + ":" + port, nil // Only the coordinators were given the names.
	}
	return "", fmt.Errorf("--name is required; give one of the store_names %.40q, or a name from 'ledgersync store add'", storeNames)
}
