package transport

import (
	"bytes"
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
		if err != nil || !bytes.Equal(expected.KeyPEM, actual.KeyPEM) || !bytes.Equal(expected.CertificatePEM, actual.CertificatePEM) {
			t.Errorf("expected the same credentials with a trailing newline, actual others or %v", err)
		}
	})
}
