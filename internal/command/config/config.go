// Package config fills command-line flags from the environment and from a TOML
// file, and writes that file. Every flag is a key: --secret-file is
// LEDGERSYNC_SECRET_FILE in the environment and secret_file in the file. Flags
// override the environment, which overrides the file.
package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/pflag"

	"ledgersync/internal/migration/configfile"
	"ledgersync/internal/platform/textfile"
	"ledgersync/internal/source/objectstore"
)

const (
	// EnvironmentPrefix starts the name of every environment variable.
	EnvironmentPrefix = "LEDGERSYNC_"
	// FileFlag is the flag that names the file.
	FileFlag = "config"

	maxFileBytes   = 1 << 20
	pathAnnotation = "config-path"
)

// Schema maps each section of the file, named after a command, to its flags. A
// key outside any section applies to every command that has the flag.
type Schema map[string]*pflag.FlagSet

// GetVariableName returns the environment variable of a flag.
func GetVariableName(flagName string) string {
	return EnvironmentPrefix + strings.ToUpper(strings.ReplaceAll(flagName, "-", "_"))
}

// MarkPaths declares flags whose relative values in the file are relative to the file.
func MarkPaths(flags *pflag.FlagSet, names ...string) {
	for _, name := range names {
		if err := flags.SetAnnotation(name, pathAnnotation, nil); err != nil {
			panic(err)
		}
	}
}

// Apply sets each flag that the command line left unset from the environment,
// or else from the file that FileFlag names, in the order of listTables. It
// fails on any key of the file that schema lacks.
func Apply(flags *pflag.FlagSet, section string, schema Schema) error {
	if err := applyEnvironment(flags); err != nil {
		return err
	}
	path, err := flags.GetString(FileFlag)
	if err == nil {
		err = CheckFlags(flags)
	}
	if err != nil || path == "" {
		return err
	}
	if err := cmp.Or(applyFile(flags, path, section, schema), CheckFlags(flags)); err != nil {
		return fmt.Errorf("configuration file %s: %w", path, err)
	}
	return nil
}

func applyEnvironment(flags *pflag.FlagSet) (err error) {
	if err := configfile.CheckRemovedVariables(GetVariableName); err != nil {
		return err
	}
	flags.VisitAll(func(flag *pflag.Flag) {
		variable := GetVariableName(flag.Name)
		text := strings.TrimSpace(os.Getenv(variable))
		if err != nil || flag.Changed || text == "" {
			return
		}
		values := []string{text}
		if isList(flag) {
			values = strings.Fields(text)
		}
		err = setFlag(flag, variable, values)
	})
	return err
}

func isList(flag *pflag.Flag) bool {
	_, ok := flag.Value.(pflag.SliceValue)
	return ok
}

func setFlag(flag *pflag.Flag, source string, values []string) error {
	for _, value := range values {
		if flag.Value.Set(value) != nil {
			return fmt.Errorf("%s is %.80q, expected a value of type %s", source, value, flag.Value.Type())
		}
		flag.Changed = true
	}
	return nil
}

func applyFile(flags *pflag.FlagSet, path, section string, schema Schema) error {
	document, err := readDocument(path)
	if err != nil {
		return err
	}
	if err := configfile.CheckRemovedKeys(document); err != nil {
		return err
	}
	if unknown := findUnknownKeys(document, schema); len(unknown) > 0 {
		return fmt.Errorf("unknown keys: %s", strings.Join(unknown, ", "))
	}
	tables := listTables(document, section)
	if flags.Name() == SyncSection {
		warnOfUnusedKeys(flags, tables)
		warnOfOverriddenKeys(flags, document)
	}
	for _, table := range tables {
		for _, key := range slices.Sorted(maps.Keys(table)) {
			flag := findFlag(flags, key)
			if flag == nil || flag.Changed {
				continue
			}
			values, err := formatValues(flag, key, table[key])
			if err != nil {
				return err
			}
			if _, isPath := flag.Annotations[pathAnnotation]; isPath {
				for index, value := range values {
					if isRelativePath(value) {
						values[index] = joinPath(filepath.Dir(path), value)
					}
				}
			}
			if err := setFlag(flag, key, values); err != nil {
				return err
			}
		}
	}
	return nil
}

// isRelativePath is false for "-", which names standard output.
func isRelativePath(value string) bool {
	return value != "" && value != "-" && !filepath.IsAbs(value) && objectstore.GetScheme(value) == ""
}

// joinPath is filepath.Join, except that a colon in directory does not make the result look like a URL.
func joinPath(directory, path string) string {
	if joined := filepath.Join(directory, path); filepath.IsAbs(joined) || !strings.Contains(directory, ":") {
		return joined
	}
	return "./" + filepath.Join(directory, path)
}

func readDocument(path string) (map[string]any, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, errors.Unwrap(err)
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxFileBytes+1))
	if err != nil {
		return nil, err
	}
	if len(content) > maxFileBytes {
		return nil, fmt.Errorf("size exceeds the limit of %d bytes", maxFileBytes)
	}
	if content, err = textfile.Decode(content); err != nil {
		return nil, err
	}
	var document map[string]any
	err = toml.Unmarshal(content, &document)
	if syntax, ok := errors.AsType[*toml.DecodeError](err); ok {
		return nil, explainSyntaxError(content, syntax)
	}
	return document, err
}

// explainSyntaxError adds the position. It names a character outside ASCII itself, since the parser reports only its first byte.
func explainSyntaxError(content []byte, syntax *toml.DecodeError) error {
	line, column := syntax.Position()
	var character rune
	if lines := bytes.Split(content, []byte("\n")); line <= len(lines) && column <= len(lines[line-1]) {
		character, _ = utf8.DecodeRune(lines[line-1][column-1:])
	}
	if character >= utf8.RuneSelf && character != utf8.RuneError {
		return fmt.Errorf("line %d, column %d: unexpected character %#U; outside a string, use only ASCII spaces and quotes",
			line, column, character)
	}
	return fmt.Errorf("line %d, column %d: %w", line, column, syntax)
}

func findFlag(flags *pflag.FlagSet, key string) *pflag.Flag {
	if key == FileFlag || strings.Contains(key, "-") {
		return nil
	}
	return flags.Lookup(strings.ReplaceAll(key, "_", "-"))
}

func findUnknownKeys(document map[string]any, schema Schema) []string {
	var unknown []string
	for key, value := range document {
		if table, isTable := value.(map[string]any); isTable && schema[key] != nil {
			for sectionKey := range table {
				if findFlag(schema[key], sectionKey) == nil {
					unknown = append(unknown, strconv.Quote(key+"."+sectionKey))
				}
			}
			continue
		}
		hasKey := func(flags *pflag.FlagSet) bool { return findFlag(flags, key) != nil }
		if !slices.ContainsFunc(slices.Collect(maps.Values(schema)), hasKey) {
			unknown = append(unknown, strconv.Quote(key))
		}
	}
	slices.Sort(unknown)
	return unknown
}

// formatValues converts a TOML value to the arguments of flag.
func formatValues(flag *pflag.Flag, key string, value any) ([]string, error) {
	elements, isArray := value.([]any)
	if !isArray {
		elements = []any{value}
	} else if !isList(flag) {
		return nil, fmt.Errorf("%s is an array, expected one value of type %s", key, flag.Value.Type())
	}
	values := make([]string, len(elements))
	for index, element := range elements {
		var err error
		switch element := element.(type) {
		case string, bool, int64, float64:
			values[index] = fmt.Sprint(element)
		case map[string]any:
			if flag.Name != MirrorFlag && flag.Name != MetaSourceFlag {
				return nil, fmt.Errorf("%s is a table, expected a value of type %s", key, flag.Value.Type())
			}
			values[index], err = formatMirrorTable(key, element)
		default:
			err = fmt.Errorf("%s has the value %.80v, expected a string, number or boolean", key, element)
		}
		if err != nil {
			return nil, err
		}
	}
	return values, nil
}
