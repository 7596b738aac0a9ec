package config

import (
	"strings"
	"testing"
)

func TestSourcesOfOneNameAreMergedOrRefused(t *testing.T) {
	configs, err := resolveSources(&[]string{"https://a.example/archive", "https://a.example/archive/"}, MirrorFlag, ParseMirror)
	if err != nil || len(configs) != 1 {
		t.Errorf("expected one mirror, actual %+v, %v", configs, err)
	}
	_, err = resolveSources(&[]string{"https://a.example/?key=secret1", "https://a.example/?key=secret2"}, MirrorFlag, ParseMirror)
	if err == nil || strings.Contains(err.Error(), "secret") {
		t.Errorf("expected an error without the keys, actual %v", err)
	}
}
