package main

import (
	"log/slog"
	"testing"

	"github.com/cascade-kv/cascade/internal/sys/machine"
)

func TestMemoryFitsTheContainer(t *testing.T) {
	for _, c := range []struct{ given, processes, own, least, want int64 }{ // In MiB.
		{0, 1, 0, 0, 0},
		{900, 1, 0, 0, 900},
		{0, 1, 512, 512, 384},
		{0, 1, 8192, 8192, 6144},
		{0, 6, 4096, 4096, 512},
		{0, 1, 8192, 4096, 3072},
		{0, 1, 0, 8192, 0},
		{0, 1, 0, 512, 384},
		{500, 1, 512, 512, 500},
		{600, 1, 512, 512, 384},
		{300, 2, 512, 512, 192},
	} {
		limits := machine.MemoryLimits{Own: c.own << 20, Least: c.least << 20}
		if got := fitMemory(c.given<<20, int(c.processes), limits, slog.New(slog.DiscardHandler)); got != c.want<<20 {
			t.Errorf("%+v: got %d MiB", c, got>>20)
		}
	}
}
