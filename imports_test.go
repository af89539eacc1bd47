package cascade_test

import (
	"os/exec"
	"strings"
	"testing"
)

func TestClientImportsNeitherEtcdNorPebble(t *testing.T) {
	out, err := exec.CommandContext(t.Context(), "go", "list", "-deps", ".").CombinedOutput()
	if err != nil || !strings.Contains(string(out), "internal/net/route") {
		t.Fatalf("go list: %v\n%s", err, out)
	}
	for dependency := range strings.FieldsSeq(string(out)) {
		if strings.Contains(dependency, "etcd") || strings.Contains(dependency, "pebble") {
			t.Errorf("the client imports %s", dependency)
		}
	}
}
