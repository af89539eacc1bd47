package syncset

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
)

// The shards of a large cohort are taken over seconds apart, so their first entries are that far apart too.
func TestAHangIsTimedOnceForAllShards(t *testing.T) {
	host, disk := new(replica.Host), new(delay)
	host.Now = shard.Instant(time.Hour)
	member := peer.NewTable(&host.Local, nil).Get("b")
	p := &primary{Set: &Set{host: host}}
	p.start.Position = 5
	owing := func(d time.Duration) *other {
		return &other{peer: member, round: host.Now, progress: progress{delay: disk, owedSince: host.Now.Add(-d)}}
	}
	first, last := owing(blockedAfter+Tick), owing(blockedAfter/2)
	if p.diskHangs(last) || !p.diskHangs(first) {
		t.Fatal("the first verdict did not take the whole wait")
	}
	if p.advance(&owing(0).progress, 4, 0); !p.diskHangs(last) {
		t.Error("a later shard times the hang again, although the disk has synced nothing new")
	}
	if p.advance(&first.progress, 5, 0); p.diskHangs(last) {
		t.Error("the disk still counts as hung after it has synced")
	}
}
