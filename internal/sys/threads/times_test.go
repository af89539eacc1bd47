package threads

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestOnlyTheAllowedProcessorsCount(t *testing.T) {
	mount := t.TempDir()
	stat := "cpu  0 0 0 0 0 0 0 0 0 0\n" +
		"cpu0 100 0 100 900 0 0 100 200 0 0\n" +
		"cpu1 900 0 0 0 0 0 0 900 0 0\n" +
		"cpu2 100 100 0 900 900 100 0 300 0 0\n"
	if err := os.WriteFile(filepath.Join(mount, "stat"), []byte(stat), 0o600); err != nil {
		t.Fatal(err)
	}
	got := timesOf([]int64{0, 2}, mount)
	if got.Count != 2 || got.Worked != 6*time.Second || got.Stolen != 5*time.Second {
		t.Errorf("got %+v", got)
	}
	if all := timesOf([]int64{0, 1, 2}, mount); all.Processors == got.Processors {
		t.Errorf("other processors have the same name, %q", all.Processors)
	}
}
