package admit

import (
	"runtime"
	"testing"
	"time"
)

func TestARecoveringNodeLetsFewClientsIn(t *testing.T) {
	h, began := NewHandshakes(func() bool { return true }), time.Now()
	for range runtime.NumCPU() + 1 {
		if err := h.Wait(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	if took := time.Since(began); took < recoveringGap {
		t.Errorf("a place was free again after %v", took)
	}
}
