package node

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/server/readturn"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Most reads are of one small string that is in the row cache. They are served a batch at a time, with no
// request or response of their own. This path only succeeds: any read that it leaves starts again as all others do.

// decodeGet moves a frame's first request to the workspace's gets, if it may be read with those.
func (c *client) decodeGet(frame []byte) (rest []byte, taken bool) {
	get, sent := wire.PlainGet{}, c.sent
	rest, plain := get.Decode(frame, &sent)
	if !plain || int(get.Key.Shard) >= len(c.node.reads.copyViews) || get.MaxAge <= 0 || get.MaxAge > shard.MaxAge ||
		len(get.Key.Key) > shard.MaxKeyBytes || sent != c.getsSent && len(c.gets) > 0 || !c.rights.Within.HasKey(get.Key.Key) {
		return frame, false
	}
	c.sent, c.getsSent = sent, sent
	c.gets = append(c.gets, get)
	return rest, true
}

// getsTurn is the memory for serveGets.
type getsTurn struct {
	*readturn.Turn
	probes [state.WarmProbes]state.Probe
}

// serveGets answers those of the workspace's gets that the cache can, and adds the others to the batch.
// A key that is in its shard's cache needs no check.
func (c *client) serveGets(arrival shard.Instant) {
	if len(c.gets) == 0 {
		return
	}
	reads, maxAge := &c.node.reads, shard.MaxAge
	turn, ok := reads.getsTurns.Get().(*getsTurn)
	if !ok {
		turn = &getsTurn{Turn: reads.NewTurn()}
	}
	for i := range c.gets {
		maxAge = min(maxAge, c.gets[i].MaxAge)
	}
	turn.Begin(arrival)
	turn.Judge(maxAge, c.getsSent)
	for gets := range slices.Chunk(c.gets, state.WarmProbes) {
		probes, batched := turn.probes[:len(gets)], len(c.batch)
		for i := range gets {
			probes[i].Shard, probes[i].Key = gets[i].Key.Shard, gets[i].Key.Key
		}
		turn.Warm(probes)
		for i := range gets {
			if !c.answerGet(turn.Turn, &gets[i], &probes[i]) {
				c.addToBatch(&gets[i])
			}
		}
		if len(c.batch) > batched+1 {
			turn.AskAhead(probes)
		}
		for i := range probes {
			probes[i].Key = nil
		}
	}
	turn.End()
	reads.getsTurns.Put(turn)
	clear(c.gets)
	c.gets = c.gets[:0]
}

func (c *client) answerGet(turn *readturn.Turn, get *wire.PlainGet, p *state.Probe) bool {
	if !turn.Find(p) || p.Type != shard.TypeString || p.Position < get.After || !c.makeRoom(len(p.Value)) {
		return false
	}
	out := wire.AppendPlainAnswer(c.out, get.Call, wire.Get, p.Position, p.Row)
	if !turn.Fresh(p.Shard) || !turn.Unexpired(p.ExpiresAt) || !turn.Keep(p) {
		return false
	}
	c.out, c.fruitless = out, c.fruitless-1
	return true
}

// makeRoom reports that so many more bytes of answers may gather before they are sent. Much needs a turn, which it takes only if one is free.
func (c *client) makeRoom(bytes int) bool {
	gathered := len(c.out) + bytes
	return gathered <= state.SparingBytes/2 || gathered <= wire.FullFrameBytes && c.turn.TryBegin(gathered)
}

func (c *client) addToBatch(get *wire.PlainGet) {
	batch := slices.Grow(c.batch, 1)[:len(c.batch)+1]
	req := &batch[len(c.batch)]
	if get.Fill(req, c.getsSent); !c.refuses(req) {
		c.batch = batch
	}
}
