package control

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"testing"
)

func TestADamagedDatabaseIsReportedWithTheNextStep(t *testing.T) {
	t.Parallel()
	m, _, stop := placed(t, 4)
	stop()
	_, err := m.checkDatabase()
	must(t, err)
	sound, err := os.ReadFile(m.database())
	must(t, err)
	headers := 2 * os.Getpagesize()
	for name, damaged := range map[string][]byte{
		"garbled":          bytes.Repeat([]byte("garbled"), headers),
		"its pages zeroed": slices.Concat(sound[:headers], make([]byte, len(sound)-headers)),
		"cut short":        sound[:headers],
	} {
		must(t, os.WriteFile(m.database(), damaged, 0o600))
		if err := Serve(t.Context(), m); !errors.Is(err, errDamagedDatabase) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
