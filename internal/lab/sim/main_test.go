package sim

import (
	"runtime"
	"testing"
)

// Most runs make much garbage and keep little, so the collector would take a third of the time. Memory that is
// never touched makes it wait longer. A higher GOGC would also multiply the gigabyte that the largest stories keep.
func TestMain(m *testing.M) {
	ballast := make([]byte, 256<<20)
	m.Run()
	runtime.KeepAlive(ballast)
}
