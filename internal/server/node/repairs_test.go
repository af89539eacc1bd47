package node

import (
	"testing"
	"time"
)

func TestOnlyRepairsInARowCount(t *testing.T) {
	for served, want := range map[time.Duration]int{time.Second: maxRepairs, time.Hour: 0} {
		if got := repairsInARow(maxRepairs, served); got != want {
			t.Errorf("after %v, %d repairs count, want %d", served, got, want)
		}
	}
}
