package node

import (
	"sync"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/wire"
)

// keptItems is the longest list of one request whose room a workspace keeps.
const keptItems = 16

// workspace is the memory in which a connection's requests are decoded and answered. No budget
// counts it, so a connection has one only while it works.
type workspace struct {
	batch  []wire.Request
	served int          // The batch's first requests, which have been answered at once.
	keys   []shard.Key  // Of the batch's gets.
	writes []submission // Those of the batch that go to a step.

	gets     []wire.PlainGet // They join the batch only if the cache cannot answer them.
	getsSent wire.Sent

	answerBuffers
}

// answerBuffers is the part of a workspace that answers take.
type answerBuffers struct {
	response wire.Response
	arena    state.Arena
	out      []byte
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

func (c *client) takeWorkspace() {
	if c.workspace == nil {
		c.workspace = workspaces.Get().(*workspace)
	}
}

// leaveWorkspace sends the answers that have gathered, and gives the workspace back.
func (c *client) leaveWorkspace() error {
	if c.workspace == nil {
		return nil
	}
	err := c.flush()
	c.giveWorkspaceBack()
	return err
}

func (c *client) giveWorkspaceBack() {
	workspaces.Put(c.workspace)
	c.workspace = nil
}

// standAside prepares for a wait in the middle of a batch, with no turn and no buffers.
func (c *client) standAside() error {
	err := c.flush()
	c.turn.End()
	c.dropBuffers()
	return err
}

var lentBuffers sync.Pool

// awaitTurn is standAside, and then waits for a turn. Others may use the buffers meanwhile. Mostly
// there is no wait, and growing new ones would cost more than the answers do.
func (c *client) awaitTurn(bytes int) error {
	if err := c.flush(); err != nil {
		return err
	}
	lentBuffers.Put(new(c.answerBuffers))
	c.dropBuffers()
	c.turn.Begin(bytes)
	if lent, ok := lentBuffers.Get().(*answerBuffers); ok {
		lent.arena.MemoryOnly = c.arena.MemoryOnly
		c.answerBuffers = *lent
	}
	return nil
}

// dropBuffers frees what answers have taken. They must have been sent.
func (d *workspace) dropBuffers() {
	d.answerBuffers = answerBuffers{arena: state.Arena{MemoryOnly: d.arena.MemoryOnly}}
}

// forgetBatch lets go of the batch's frame, which its requests point into.
func (d *workspace) forgetBatch() {
	used := d.batch[:min(len(d.batch)+1, cap(d.batch))] // A bad request lies just past the good ones.
	for i := range used {
		req := &used[i]
		*req = wire.Request{Keys: emptied(req.Keys), Write: shard.Write{Ops: emptied(req.Write.Ops), Parts: emptied(req.Write.Parts)}}
	}
	clear(d.keys)
	clear(d.gets)
	d.batch, d.keys, d.gets, d.served = d.batch[:0], d.keys[:0], d.gets[:0], 0
}

func emptied[S ~[]E, E any](list S) S {
	if cap(list) > keptItems {
		return nil
	}
	clear(list)
	return list[:0]
}
