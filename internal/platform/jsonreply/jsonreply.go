// Package jsonreply encodes the JSON of replies and reports. It differs from encoding/json in one rule:
// a nil list is [] and a nil map is {}, so that a client can iterate over every one. Nil bytes stay null.
package jsonreply

import (
	"io"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

var (
	compactOptions = json.JoinOptions(
		jsonv1.DefaultOptionsV1(), json.FormatNilSliceAsNull(false), json.FormatNilMapAsNull(false), json.WithMarshalers(json.MarshalToFunc(encodeNilBytes)),
	)
	indentedOptions = json.JoinOptions(compactOptions, jsontext.WithIndent("  "))
)

func encodeNilBytes(encoder *jsontext.Encoder, content *[]byte) error {
	if *content != nil {
		return json.SkipFunc
	}
	return encoder.WriteToken(jsontext.Null)
}

// Marshal returns value as one line.
func Marshal(value any) ([]byte, error) { return json.Marshal(value, compactOptions) }

// MarshalIndented returns value with two spaces for each level.
func MarshalIndented(value any) ([]byte, error) { return json.Marshal(value, indentedOptions) }

// Write writes value as one line, and a newline.
func Write(output io.Writer, value any) error { return write(output, value, compactOptions) }

// WriteIndented writes value with two spaces for each level, and a newline.
func WriteIndented(output io.Writer, value any) error { return write(output, value, indentedOptions) }

func write(output io.Writer, value any, options json.Options) error {
	encoded, err := json.Marshal(value, options)
	if err == nil {
		_, err = output.Write(append(encoded, '\n'))
	}
	return err
}
