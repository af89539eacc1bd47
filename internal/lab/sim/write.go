package sim

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/writes"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// write is one request, over all its attempts.
type write struct {
	shard.Write
	shard    shard.ID
	number   int
	since    moment // No attempt was sent before.
	doubtful int    // Attempts that were sent, and not refused for certain.
	done     bool   // The client has its outcome, or has given up.
	result   writes.Result

	parts            []*write // If it is a series.
	series, previous *write   // If it is part of one.
}

func (c *cluster) newWrite(id shard.ID, ops ...shard.Op) *write {
	w := &write{shard: id, number: len(c.writes) + 1, since: c.now, Write: shard.Write{Ops: ops}}
	binary.BigEndian.PutUint64(w.ID[:], uint64(w.number))
	c.writes[w.ID] = w
	return w
}

// newCountedWrite is newWrite for a client that tells the shard which of its writes have ended (W2).
func (k *client) newCountedWrite(id shard.ID, ops ...shard.Op) *write {
	c := k.cluster
	w := &write{shard: id, number: len(c.writes) + 1, since: c.now, Write: shard.Write{Ops: ops}}
	k.open[id] = append(slices.DeleteFunc(k.open[id], (*write).ended), w)
	w.ID, w.Answered = shard.CountedID(k.sender, shard.Serial(w.number)), shard.Answered(w.number-k.open[id][0].number+1)
	c.writes[w.ID] = w
	return w
}

func (w *write) ended() bool { return w.done || w.series != nil && w.series.done }

func (w *write) String() string {
	return fmt.Sprintf("write %d to shard %d", w.number, w.shard)
}

// void reports that the client may be sure that the write changed nothing: every
// attempt was refused for certain, or it was told of a failure, or of a success without an entry.
func (w *write) void() bool {
	if w.series != nil {
		return w.series.doubtful == 0
	}
	return w.doubtful == 0 || w.result.Outcome != nil && !w.result.Outcome.Binds()
}

// attempt sends a write to a node, and calls back with the answer if one comes.
// The request takes delay to get there, and the answer as long to come back.
func (c *cluster) attempt(w *write, to *node, delay time.Duration, answer func(writes.Result)) {
	request, p := w.Write, to.process
	request.Repeat = w.Repeat || w.doubtful > 0
	w.doubtful++
	if p == nil {
		if !to.dark {
			w.doubtful--
			c.after(2*delay, func() { answer(writes.Result{Refusal: wire.Refuse(wire.Unavailable, "connection refused")}) })
		}
		return
	}
	c.after(delay, func() {
		p.input(func() {
			since, replies := c.now, 0
			p.core.Write(w.shard, &request, func(r writes.Result) {
				if replies++; replies > 1 {
					c.failf("%s answered one attempt at %v twice", to.ID, w)
				}
				c.answered(w, to, r, since)
				c.after(delay, func() {
					if r.Refusal != nil && r.Refusal.Code != wire.Unknown {
						w.doubtful--
					}
					answer(r)
				})
			})
		})
	})
}

func (c *cluster) answered(w *write, by *node, r writes.Result, since moment) {
	if r.Refusal != nil {
		c.logf("%s refuses %v: %v", by.ID, w, r.Refusal)
		return
	}
	for i, part := range w.parts {
		c.answered(part, by, writes.Result{Position: r.Parts[i].Position, Outcome: r.Parts[i].Outcome}, since)
	}
	if len(w.parts) > 0 {
		return
	}
	c.logf("%s answers %v at %d: %v", by.ID, w, r.Position, r.Outcome.Unpack())
	c.truths[w.shard].checkThirdDisk(by)
	if c.writes[w.ID] != w {
		return // It reuses an id, and its sender judges the answer.
	}
	if r.Outcome.IsDropped() {
		if !w.ended() {
			c.failf("W2: %s has dropped the outcome of %v, for which its client still waits", by.ID, w)
		}
		return
	}
	if t := c.truths[w.shard]; !t.checkInherited(w, by, r.Position, r.Outcome.Unpack()) {
		t.checkAnswer(w, r.Position, r.Outcome, since)
	}
}

// writeSeries submits a few random writes that must take effect in order.
func (k *client) writeSeries() {
	c := k.cluster
	id := shard.ID(c.rng.IntN(len(c.truths)))
	k.submit(c.newSeries(id, 2+c.rng.IntN(4), func() *write { return k.randomWrite(id) }))
}

func (c *cluster) newSeries(id shard.ID, parts int, newPart func() *write) *write {
	series := c.newWrite(id)
	var previous *write
	var writes []shard.Write
	for range parts {
		part := newPart()
		part.series, part.previous, previous = series, previous, part
		series.parts, writes = append(series.parts, part), append(writes, part.Write)
	}
	all := shard.Series(writes)
	series.Ops, series.Parts = all.Ops, all.Parts
	return series
}
