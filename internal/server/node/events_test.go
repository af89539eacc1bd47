package node

import (
	"log/slog"
	"testing"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
)

func TestARecruitNamesWhomItReplaces(t *testing.T) {
	config := func(nodes ...shard.NodeID) (c shard.Config) {
		for _, node := range nodes {
			c.Members = append(c.Members, shard.Member{Node: node})
		}
		return c
	}
	l := events{logger: slog.New(slog.DiscardHandler)}
	l.reconfigured(config("a", "b", "c"), config("a", "b", "d")) // Another primary's recruit.
	l.reconfigured(config("a", "b", "d"), config("b", "d"))
	l.add(replica.Event{Kind: replica.Recruited, Peer: "e"}) // The core tells of a config after its events.
	l.reconfigured(config("b", "d"), config("b", "d", "e"))
	l.add(replica.Event{Kind: replica.Recruited, Peer: "f"})
	l.reconfigured(config("b", "d", "e"), config("b", "e", "f"))
	l.flush()
	if got := l.since(0); len(got) != 2 || got[0].Reason != "in place of a" || got[1].Reason != "in place of d" {
		t.Errorf("got %+v", got)
	}
}
