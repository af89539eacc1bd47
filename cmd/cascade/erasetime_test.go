package main

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
)

func TestAnErasureThatCannotBeKeptIsRefusedOutsideTests(t *testing.T) {
	for _, c := range []struct {
		variable, setting string
		accepted          bool
	}{
		{"", "11m", true}, {"", "10m59s", false}, {"", "10s", false}, {"", "soon", false},
		{"1", "10s", true}, {"1", "9s", false},
	} {
		t.Setenv(devcluster.ShortErasureVariable, c.variable)
		if err := new(eraseTime).Set(c.setting); (err == nil) != c.accepted {
			t.Errorf("%+v gave %v", c, err)
		}
	}
}
