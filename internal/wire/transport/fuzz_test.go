package transport

import (
	"bytes"
	"reflect"
	"testing"
)

func FuzzDeriveCredentials(f *testing.F) {
	f.Add(bytes.Repeat([]byte("ab"), secretBytes))
	f.Add([]byte("\ufeff" + string(bytes.Repeat([]byte("0F"), secretBytes)) + "\r\n"))
	f.Fuzz(func(t *testing.T, content []byte) {
		expected, err := DeriveCredentials(content)
		if err != nil {
			return
		}
		actual, err := DeriveCredentials(append(bytes.Clone(content), '\n'))
		if err != nil || !reflect.DeepEqual(expected, actual) {
			t.Errorf("expected the same credentials with a trailing newline, actual others or %v", err)
		}
	})
}
