// Package configfile knows the settings that only an earlier release had, and converts its configuration file.
package configfile

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"ledgersync/internal/platform/textfile"
)

// UpgradeAdvice ends the refusal of a configuration of an earlier release.
const UpgradeAdvice = "for a cluster of an earlier release, stop every process and run 'ledgersync upgrade --config FILE --data DIR'"

// removedFlags holds, by name, why a setting of an earlier release no longer exists.
var removedFlags = map[string]string{
	"admission-directory": "node_id identifies the node of a directory",
	"peer-addresses":      "the coordinators use only the ports of coordinator_addresses",
	"peer-listen":         "the coordinators use only the ports of coordinator_addresses",
	"reform":              "coordinators recover by themselves, and 'ledgersync member remove --lost NAME' removes one that is gone",
	"replace-settings":    "'ledgersync settings apply' replaces the node's settings",
	"run-id":              "'ledgersync settings apply' replaces the node's settings",
}

// CheckRemovedFlag returns an error that names subject and the upgrade step if flagName is that of a removed setting.
func CheckRemovedFlag(subject, flagName string) error {
	reason, isRemoved := removedFlags[strings.ReplaceAll(flagName, "_", "-")]
	if !isRemoved {
		return nil
	}
	return fmt.Errorf("%s was removed: %s. Delete it; %s", subject, reason, UpgradeAdvice)
}

// CheckRemovedVariables applies CheckRemovedFlag to the environment. getVariableName returns the variable of a flag.
func CheckRemovedVariables(getVariableName func(flagName string) string) error {
	for name := range removedFlags {
		if variable := getVariableName(name); os.Getenv(variable) != "" {
			return CheckRemovedFlag("the variable "+variable, name)
		}
	}
	return nil
}

// CheckRemovedKeys applies CheckRemovedFlag to the keys of table and of its sections.
func CheckRemovedKeys(table map[string]any) error {
	for key, value := range table {
		err := CheckRemovedFlag("the key "+key, key)
		if section, isTable := value.(map[string]any); isTable {
			err = CheckRemovedKeys(section)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Identity is the keys that tell a process its node and that node's first members.
type Identity struct {
	NodeID     string   `toml:"node_id"`
	StoreNames []string `toml:"store_names"`
}

// IsComplete reports whether both keys are set.
func (i Identity) IsComplete() bool { return i.NodeID != "" && len(i.StoreNames) > 0 }

// Format returns the TOML lines of the keys that are set.
func (i Identity) Format() string {
	var text strings.Builder
	encoder := json.NewEncoder(&text) // Strings and lists of them are the same in JSON and TOML, and always encodable.
	encoder.SetEscapeHTML(false)
	if i.NodeID != "" {
		text.WriteString("node_id = ")
		_ = encoder.Encode(i.NodeID)
	}
	if len(i.StoreNames) > 0 {
		text.WriteString("store_names = ")
		_ = encoder.Encode(i.StoreNames)
	}
	return text.String()
}

// ReadMembersFile returns the names that a coordinator of an earlier release kept beside the configuration file at path.
func ReadMembersFile(path string) (names []string, err error) {
	content, err := os.ReadFile(path + ".members")
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(content, &names); err != nil {
		return nil, fmt.Errorf("parse %s.members: %w", path, err)
	}
	return names, nil
}

// Upgrade returns the content of a configuration file with the keys of stored that it lacks, and with each removed key
// as a comment. It also returns the file's resulting identity. It changes no other line, and nothing in a current file.
func Upgrade(content []byte, stored Identity) (upgraded []byte, result Identity, err error) {
	if content, err = textfile.Decode(content); err != nil {
		return nil, result, err
	}
	var configured struct {
		Identity
		Coordinator Identity
	}
	if err := toml.Unmarshal(content, &configured); err != nil {
		return nil, result, err
	}
	result = configured.Identity
	var added Identity
	if result.NodeID == "" {
		added.NodeID = stored.NodeID
		result.NodeID = stored.NodeID
	}
	if len(result.StoreNames) == 0 {
		added.StoreNames = configured.Coordinator.StoreNames
		if len(added.StoreNames) == 0 {
			added.StoreNames = stored.StoreNames
		}
		result.StoreNames = added.StoreNames
	}
	text := commentOutRemovedKeys(string(content))
	if keys := added.Format(); keys != "" { // A key outside the sections must precede them.
		text = "# Written by 'ledgersync upgrade'. They must be the same on every machine.\n" + keys + "\n" + text
	}
	var document map[string]any
	if err := toml.Unmarshal([]byte(text), &document); err != nil {
		return nil, result, fmt.Errorf("add these lines by hand, since the result would be invalid (%w):\n%s", err, added.Format())
	}
	return []byte(text), result, CheckRemovedKeys(document)
}

var (
	sectionPattern = regexp.MustCompile(`^\s*\[+\s*(\w+)`)
	keyPattern     = regexp.MustCompile(`^\s*(\w+)\s*=`)
)

// commentOutRemovedKeys also turns the count of stores into a comment, unless it is that of sync.
func commentOutRemovedKeys(text string) string {
	lines := slices.Collect(strings.Lines(text))
	var section string
	openBracketCount := 0 // of a removed array
	for index, line := range lines {
		isRemoved := openBracketCount > 0
		if match := keyPattern.FindStringSubmatch(line); match != nil {
			isRemoved = CheckRemovedFlag(match[1], match[1]) != nil || match[1] == "stores" && section != "sync"
		} else if match := sectionPattern.FindStringSubmatch(line); match != nil && !isRemoved {
			section = match[1]
		}
		if isRemoved {
			value, _, _ := strings.Cut(line, "#")
			openBracketCount += strings.Count(value, "[") - strings.Count(value, "]")
			lines[index] = "# " + line
		}
	}
	return strings.Join(lines, "")
}
