package xdrcursor

import "testing"

func TestMalformedInputNamesItsCause(t *testing.T) {
	for input, expected := range map[string]string{
		"\x00\x00":                         "the value is truncated",
		"\x00\x00\x00\x02ab":               "the value is truncated",
		"\x00\x00\x00\x09":                 "length is 9, expected at most 8",
		"\x00\x00\x00\x02ab\x00\x01":       "padding byte is 1, expected 0",
		"\x00\x00\x00\x00\x00\x00\x00\x02": "boolean is 2, expected at most 1",
	} {
		cursor := Cursor(input)
		if actual := Try(func() { cursor.ReadOpaque(8); cursor.ReadBool() }); actual == nil || actual.Error() != expected {
			t.Errorf("%q: expected error %q, actual %v", input, expected, actual)
		}
	}
}
