package writes

import (
	"errors"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
)

// A command looks its members up one by one, so a thousand that are on a slow device would outlast the write. A worker therefore
// waits only for the first few. It then takes each further one for absent, only to learn the names, reads those side by side, and starts over.

// elementsInTurn is how many a worker waits for one by one.
const elementsInTurn = 2

// coldElements is the Rows of such a worker.
type coldElements struct {
	replica.Rows
	inMemory replica.Rows
	waited   int
	wanted   []shard.ElementKey // Once there is one, the evaluation is void.
	fetched  map[string]replica.Fetched
}

func (c *coldElements) Element(id shard.ID, key, name []byte) ([]byte, bool, error) {
	if c.fetched != nil {
		if e, known := c.fetched[string(shard.AppendElementKey(nil, key, name))]; known {
			return e.Value, e.Found, nil
		}
		return c.Rows.Element(id, key, name)
	}
	value, found, err := c.inMemory.Element(id, key, name)
	switch {
	case !errors.Is(err, shard.ErrOnDisk):
		return value, found, err
	case c.waited < elementsInTurn:
		c.waited++
		return c.Rows.Element(id, key, name)
	}
	c.wanted = append(c.wanted, shard.AppendElementKey(nil, key, name))
	return nil, false, nil
}

// WalkElements ends a void evaluation, which should wait for nothing.
func (c *coldElements) WalkElements(id shard.ID, key []byte, w shard.Walk, visit func(name, value []byte) bool) error {
	if c.wanted != nil {
		return shard.ErrOnDisk
	}
	return c.Rows.WalkElements(id, key, w, visit)
}

// runFetching is run for a write that has no script. What a script does with an absent member could take any time.
func (e *evaluation) runFetching(ops []shard.Op, fetch replica.FetchElements) {
	cold := &coldElements{Rows: e.rows, inMemory: e.state.InMemory()}
	e.rows = cold
	if report := e.scratch.OnBug; report != nil {
		e.scratch.OnBug = func(err error) {
			if cold.wanted == nil { // Otherwise the engine has been told of heads and elements that do not match.
				report(err)
			}
		}
	}
	start := e.inputs
	e.run(ops)
	if cold.wanted == nil || e.obstacle == overBudget {
		return
	}
	cold.fetched, cold.wanted = fetch(e.id, cold.wanted, e.cancelled.Load), nil
	e.inputs, e.obstacle, e.spent, e.reached = start, none, 0, nil
	e.run(ops)
}
