package fault

import (
	"bytes"
	"os"
)

// An Injector keeps a copy of the rules that it has put in force, so that their writer need not guess when that is.

func receiptOf(path string) string { return path + ".taken" }

func (in *Injector) acknowledge() {
	_ = os.WriteFile(receiptOf(in.path), in.text, 0o600) // Whoever waits for it reports that it never came.
}

// InForce reports that an Injector has taken the rules that are now in the file at path.
func InForce(path string) bool {
	written, _ := os.ReadFile(path)
	taken, err := os.ReadFile(receiptOf(path))
	return err == nil && bytes.Equal(written, taken)
}
