package scenario

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"slices"
	"strings"

	"ledgersync/internal/platform/textfile"
)

// MaxFileBytes is the size limit of a scenario file.
const MaxFileBytes = 1 << 20

// ReadFile reads and validates the scenario file at path.
func ReadFile(path string) (*Scenario, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read scenario: %w", err)
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, MaxFileBytes+1))
	if err != nil {
		return nil, fmt.Errorf("read scenario: %w", err)
	}
	parsed, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", path, err)
	}
	return parsed, nil
}

// Parse parses a scenario file, applies the defaults and validates the result.
func Parse(data []byte) (*Scenario, error) {
	if len(data) > MaxFileBytes {
		return nil, fmt.Errorf("the file exceeds the limit of %d bytes", MaxFileBytes)
	}
	data, err := textfile.Decode(data)
	if err != nil {
		return nil, err
	}
	parsed := &Scenario{
		Chain:   Chain{Accounts: 1000, Zipf: 1.1},
		Cluster: Cluster{Coordinators: 1, Stores: 1, Workers: 4},
	}
	if err := decodeStrictly(data, parsed); err != nil {
		return nil, describeDecodeError(data, err)
	}
	if parsed.Chain.Load == nil {
		parsed.Chain.Load = []LoadPoint{{0, 1}}
	}
	parsed.Chain.clearDefaults()
	if parsed.Mirrors == nil {
		parsed.Mirrors = []Mirror{{}}
	}
	if parsed.Expected.Outcome == "" {
		parsed.Expected.Outcome = OutcomeSynced
		if slices.ContainsFunc(parsed.NoGoodCopy, NoGoodCopy.IsHalting) {
			parsed.Expected.Outcome = OutcomeHalted
		}
	}
	if err := parsed.Validate(); err != nil {
		return nil, err
	}
	return parsed, nil
}

func decodeStrictly(data []byte, target any) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(target); err != nil {
		return err
	}
	if rest := bytes.TrimSpace(data[decoder.InputOffset():]); len(rest) > 0 {
		return fmt.Errorf("unexpected text %.20q after the JSON object", rest)
	}
	return nil
}

// describeDecodeError restates an encoding/json error in terms of the file.
func describeDecodeError(data []byte, err error) error {
	if syntaxError, ok := errors.AsType[*json.SyntaxError](err); ok {
		line := 1 + bytes.Count(data[:syntaxError.Offset], []byte("\n"))
		return fmt.Errorf("invalid JSON on line %d: %w", line, err)
	}
	if typeError, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		key := typeError.Field
		if key == "" {
			key = "the file"
		}
		return fmt.Errorf("%s is the JSON %.60s, expected %s", key, typeError.Value, describeType(typeError.Type))
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("invalid JSON: unexpected end of file after %d bytes", len(data))
	}
	if key, ok := strings.CutPrefix(err.Error(), "json: unknown field "); ok {
		return fmt.Errorf("unknown key %.80s", key)
	}
	return err
}

func describeType(target reflect.Type) string {
	switch target.Kind() {
	case reflect.Int, reflect.Int64:
		return "a 64-bit integer"
	case reflect.Uint32:
		return "an unsigned 32-bit integer"
	case reflect.Float64:
		return "a number"
	case reflect.Slice:
		return "an array"
	case reflect.Struct, reflect.Map:
		return "an object"
	default:
		return "a " + target.Kind().String()
	}
}
