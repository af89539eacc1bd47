package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/protocol/syncset"
	"github.com/cascade-kv/cascade/internal/protocol/writes"
	"github.com/cascade-kv/cascade/internal/shard"
)

func beginStory(t *testing.T, settings string) *story {
	s := &story{requests: make(map[string]*request)}
	if err := s.begin(strings.Fields("cluster "+settings), 1, traceOutput(t)); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if s.err != nil {
			t.Error(s.err)
		}
	})
	return s
}

func commandOp(format string, args ...any) shard.Op {
	call, _ := command.Parse(bytes.Fields(fmt.Appendf(nil, format, args...)))
	return call.Op(shard.RESP2)
}

func TestALargeCollectionThatExpiresLosesItsElements(t *testing.T) {
	const life = 1003 * time.Millisecond
	for _, metByAWrite := range []bool{false, true} {
		s, key := beginStory(t, "nodes=3"), []byte("h")
		deadline := s.now.add(life)
		expire := shard.Op{Kind: shard.OpExpire, Key: key, Expiry: shard.ExpiryAt, Number: int64(wallAt(deadline))}
		s.send(&request{write: s.newWrite(0, commandOp("hset h %0600d 1", 1), commandOp("hset h %0600d 2", 2), expire)}, nil)
		stored := func() int { return len(s.named("primary")[0].disk.states[0].elements["h"]) }
		s.advance(deadline.sub(s.now))
		before := stored()
		if metByAWrite {
			s.send(&request{write: s.newWrite(0, shard.Op{Kind: shard.OpDelete, Key: key})}, nil)
		}
		if s.advance(time.Second); before != 2 || stored() != 0 {
			t.Errorf("met by a write: %t; %d of %d elements are left", metByAWrite, stored(), before)
		}
	}
}

func TestHeavyWritesWaitTheirTurnAndLetOtherShardsPass(t *testing.T) {
	const heavyWrites = 5
	s, key := beginStory(t, "nodes=3 shards=6"), []byte("big")
	s.send(&request{write: s.newWrite(0, shard.Op{Kind: shard.OpPut, Key: key, Value: make([]byte, shard.MaxValueBytes)})}, nil)
	neighbour := shard.ID(1)
	for s.store.config(neighbour).Primary() != s.store.config(0).Primary() {
		neighbour++
	}
	var answered []shard.ID
	submit := func(id shard.ID, ops ...shard.Op) {
		s.attempt(s.newWrite(id, ops...), s.named("primary")[0], localDelay, func(r writes.Result) {
			if answered = append(answered, id); r.Refusal != nil {
				t.Errorf("shard %d: %v", id, r.Refusal)
			}
		})
	}
	for range heavyWrites {
		submit(0, slices.Repeat([]shard.Op{{Kind: shard.OpCheck, Key: key, If: shard.IfExists}}, shard.MaxLookupBytes/shard.MaxValueBytes)...)
	}
	submit(neighbour, shard.Op{Kind: shard.OpPut, Key: key})
	if s.advance(2 * time.Second); len(answered) != heavyWrites+1 || slices.Index(answered, neighbour) > 1 {
		t.Errorf("the shards were answered in the order %v", answered)
	}
}

func TestManyShardsWithHeavyWritesLeaveALightOneItsTurn(t *testing.T) {
	const heavyShards, heavyWrites = 6, 5
	s, key := beginStory(t, "nodes=3 shards=24"), []byte("big")
	var led []shard.ID
	for id := range shard.ID(24) {
		if s.store.config(id).Primary() == s.store.config(0).Primary() {
			led = append(led, id)
		}
	}
	heavy, light := led[:heavyShards], led[heavyShards]
	var answered []shard.ID
	submit := func(id shard.ID, ops ...shard.Op) {
		s.attempt(s.newWrite(id, ops...), s.named("primary")[0], localDelay, func(r writes.Result) {
			if r.Refusal == nil {
				answered = append(answered, id)
			}
		})
	}
	for _, id := range heavy {
		submit(id, shard.Op{Kind: shard.OpPut, Key: key, Value: make([]byte, shard.MaxValueBytes)})
		s.advance(time.Second)
	}
	answered = nil
	for _, id := range slices.Repeat(heavy, heavyWrites) {
		submit(id, slices.Repeat([]shard.Op{{Kind: shard.OpCheck, Key: key, If: shard.IfExists}}, shard.MaxLookupBytes/shard.MaxValueBytes)...)
	}
	s.advance(2 * syncset.Tick)
	answered = nil
	submit(light, shard.Op{Kind: shard.OpPut, Key: key})
	if s.advance(2 * time.Second); !slices.Contains(answered[:min(len(answered), heavyShards+2)], light) {
		t.Errorf("the shards were answered in the order %v, and %d is the light one", answered, light)
	}
}
