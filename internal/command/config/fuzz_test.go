package config

import (
	"strings"
	"testing"
)

func FuzzParseMirror(f *testing.F) {
	f.Add("https://user:password@host/prefix?key=1#max_concurrency=8&max_mbit_s=0.5")
	f.Add("/srv/my archive")
	f.Fuzz(func(t *testing.T, text string) {
		expected, err := ParseMirror(text)
		if err != nil || strings.Contains(expected.URL, "#max_") {
			return
		}
		if actual, err := ParseMirror(formatMirror(expected)); err != nil || actual != expected {
			t.Errorf("%q after formatting: expected %+v, actual %+v, %v", text, expected, actual, err)
		}
	})
}

func FuzzFile(f *testing.F) {
	f.Add("stores = 2\nsecret_file = \"secret\"\nmirror = [\"https://a.example\", {url = \"archive\", max_concurrency = 4}]\n[store]\ntransient_timeout = \"1m\"\n")
	f.Fuzz(func(t *testing.T, content string) {
		path := writeFile(t, content)
		if _, err := load(t, path); err != nil && !strings.Contains(err.Error(), path) {
			t.Errorf("expected an error that names %s, actual %v", path, err)
		}
	})
}
