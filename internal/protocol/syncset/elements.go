package syncset

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
)

// lacksLevel reports that a write needs a higher feature level. Its sender may only have heard of the rise sooner.
func (p *primary) lacksLevel(w *shard.Write) bool {
	level := p.host.Level.Number()
	return level < shard.NewestLevel && slices.ContainsFunc(w.Ops, func(op shard.Op) bool { return command.LevelOf(&op) > level })
}

// Element implements command.Log.
func (p *primary) Element(key, name []byte) ([]byte, bool) {
	return p.unapplied().Element(appliedElements{p}, key, name)
}

// Walk implements command.Log.
func (p *primary) Walk(key []byte, w shard.Walk, visit func(name, value []byte) bool) {
	p.unapplied().Walk(appliedElements{p}, key, w, visit)
}

func (p *primary) unapplied() *command.Patch {
	applied := p.copy.Applied()
	return p.overlay.Elements(applied, p.copy.After(applied))
}

// appliedElements are those of the primary's state.
type appliedElements struct{ of *primary }

func (a appliedElements) Element(key, name []byte) ([]byte, bool) {
	value, found, err := a.of.host.State.Element(a.of.copy.ID, key, name)
	a.of.host.Fail(err)
	return value, found
}

func (a appliedElements) Walk(key []byte, w shard.Walk, visit func(name, value []byte) bool) {
	a.of.host.Fail(a.of.host.State.WalkElements(a.of.copy.ID, key, w, visit))
}
