package threads

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestOnlyLastingTheftByAHypervisorShowsAsContention(t *testing.T) {
	type second struct{ worked, stolen int } // In hundredths, for all processors.
	for name, c := range map[string]struct {
		seconds []second
		sharing int // The processors, of 64, that do the work and lose the time.
		want    uint8
	}{
		"a starved machine":           {[]second{{20, 170}, {20, 150}}, 2, 7},
		"one that hardly gets to run": {[]second{{0, 200}, {0, 200}}, 2, 255},
		"one that loses a third":      {[]second{{130, 70}, {130, 70}}, 2, 0},
		"an idle one that wakes late": {[]second{{1, 20}, {1, 20}}, 2, 0},
		"a large one that does so":    {[]second{{5, 64}, {5, 64}}, 64, 0},
		"a large one that is starved": {[]second{{600, 5120}, {600, 5120}}, 64, 8},
		"one pause":                   {[]second{{100, 0}, {10, 190}}, 2, 0},
		"the end of the theft":        {[]second{{20, 170}, {20, 170}, {100, 5}}, 2, 0},
		"theft before the start":      {[]second{{20, 170}}, 2, 0},
	} {
		var seen theft
		mount, now, total := t.TempDir(), time.Unix(1_800_000_000, 0), second{1000, 900_000}
		for _, s := range append([]second{{}}, c.seconds...) {
			total = second{total.worked + s.worked, total.stolen + s.stolen}
			line := fmt.Appendf(nil, "cpu  %d 0 0 5000 0 0 0 %d 0 0\n", total.worked, total.stolen)
			for cpu := range c.sharing {
				line = fmt.Appendf(line, "cpu%d %d 0 0 5000 0 0 0 %d 0 0\n", cpu, total.worked/c.sharing, total.stolen/c.sharing)
			}
			for cpu := c.sharing; cpu < 64; cpu++ {
				line = fmt.Appendf(line, "cpu%d 0 0 0 5000 0 0 0 0 0 0\n", cpu)
			}
			if err := os.WriteFile(filepath.Join(mount, "stat"), line, 0o600); err != nil {
				t.Fatal(err)
			}
			for range time.Second / sampleEvery {
				seen.review(now, mount)
				now = now.Add(sampleEvery)
			}
		}
		if got := seen.contention(); got != c.want {
			t.Errorf("%s: got %d, want %d", name, got, c.want)
		}
	}
}
