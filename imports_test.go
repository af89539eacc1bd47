package cascade_test

import (
	"os/exec"
	"strings"
	"testing"
)

func TestClientImportsNoEtcdPebbleOrLua(t *testing.T) {
	out, err := exec.CommandContext(t.Context(), "go", "list", "-deps", ".").CombinedOutput()
	if err != nil || !strings.Contains(string(out), "internal/net/route") {
		t.Fatalf("go list: %v\n%s", err, out)
	}
	for dependency := range strings.FieldsSeq(string(out)) {
		if strings.Contains(dependency, "etcd") || strings.Contains(dependency, "pebble") || strings.Contains(dependency, "lua") {
			t.Errorf("the client imports %s", dependency)
		}
	}
}
