package cascade_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/cascade-kv/cascade"

// layers lists the folders of internal/ from the top down. The client is the root package.
var layers = []string{"lab", "admin", "server", "cluster", "client", "net", "storage", "protocol", "sys", "placement", "wire", "shard"}

// layerOf returns the layer of a package of this module, or "" for a program.
func layerOf(path string) string {
	if path == module {
		return "client"
	}
	rest, internal := strings.CutPrefix(path, module+"/internal/")
	if !internal {
		return ""
	}
	layer, _, _ := strings.Cut(rest, "/")
	return layer
}

func TestImportsPointDown(t *testing.T) {
	out, err := exec.CommandContext(t.Context(), "go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "./...").Output()
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(out)) {
		paths := strings.Fields(line)
		from := layerOf(paths[0])
		if from != "" && !slices.Contains(layers, from) {
			t.Errorf("%s is in no layer", paths[0])
		}
		for _, path := range paths[1:] {
			to := layerOf(path)
			if to != "" && slices.Index(layers, to) < slices.Index(layers, from) {
				t.Errorf("%s imports %s, which is above it", paths[0], path)
			}
			if from == "protocol" && to == "sys" && !strings.HasSuffix(path, "/prefetch") && !strings.HasSuffix(path, "/glob") {
				t.Errorf("%s must stay pure, and imports %s", paths[0], path)
			}
		}
	}
}
