package warehouse

import (
	"slices"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/platform/jsonreply"
	"ledgersync/internal/query/decoded"
)

// appendJSON appends value with sorted names. It encodes the frequent types itself, since reflection took a fifth of an export.
func appendJSON(text []byte, value any) (_ []byte, err error) {
	switch value := value.(type) {
	case string:
		text, _ = jsontext.AppendQuote(text, value) // The error only reports that invalid UTF-8 was replaced.
		return text, nil
	case xdr.Int32:
		return strconv.AppendInt(text, int64(value), 10), nil
	case decoded.Fields:
		return appendObject(text, value)
	case []decoded.Fields:
		text = append(text, '[')
		for index := 0; index < len(value) && err == nil; index++ {
			if index > 0 {
				text = append(text, ',')
			}
			text, err = appendObject(text, value[index])
		}
		return append(text, ']'), err
	default:
		encoded, err := jsonreply.Marshal(value)
		return append(text, encoded...), err
	}
}

func appendObject(text []byte, fields decoded.Fields) (_ []byte, err error) {
	names := make([]string, 0, 24)
	for name := range fields {
		names = append(names, name)
	}
	slices.Sort(names)
	text = append(text, '{')
	for index := 0; index < len(names) && err == nil; index++ {
		if index > 0 {
			text = append(text, ',')
		}
		text = append(append(append(text, '"'), names[index]...), `":`...) // Names are identifiers of package decoded.
		text, err = appendJSON(text, fields[names[index]])
	}
	return append(text, '}'), err
}
