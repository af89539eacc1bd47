package node

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestASnapshotThatMetAFullDiskIsSoonTriedAgainAndThenSeldom(t *testing.T) {
	const free = 800 << 20
	var m misfits
	var tries []time.Duration
	for at := time.Duration(0); at < time.Hour; at += time.Second {
		if now := shard.Instant(at); !m.hopeless(0, free, now) {
			tries = append(tries, at)
			m.note(0, free, false, now)
		}
	}
	if tries[1] > 5*time.Second || len(tries) > 12 {
		t.Errorf("it was tried at %v", tries)
	}
	if m.hopeless(0, 2*free, shard.Instant(tries[len(tries)-1])) {
		t.Error("more room brought no new try")
	}
}
