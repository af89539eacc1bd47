package sim

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"reflect"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// TestGarbledMessagesPanicNoNode sends frames that decode, and say what no correct node
// would. No promise holds then, but a panic would end every shard on the receiver.
func TestGarbledMessagesPanicNoNode(t *testing.T) { runRandom(t, garbled) }

func garbled(seed Seed, trace io.Writer) (_ Summary, err error) {
	c, err := newCluster(seed, randomShape(rand.New(rand.NewPCG(uint64(seed), 1))), trace)
	if err != nil {
		return Summary{}, err
	}
	c.vary()
	c.randomClients()
	c.newMischief()
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("seed %d: panic: %v\n%s", seed, cause, debug.Stack())
		}
	}()
	for links := slices.Concat(c.network.links...); time.Duration(c.now) < faultTime/2; {
		used := slices.DeleteFunc(slices.Clone(links), func(l *link) bool { return !l.used })
		l := pick(c.rng, append(used, links[1])...)
		l.hold()
		for end := c.now.add(c.upTo(60 * time.Millisecond)); c.runNext(end); {
			c.err = nil
		}
		for i := range l.lanes {
			lane := &l.lanes[i]
			for j, frame := range lane.waiting {
				lane.waiting[j] = c.garble(wire.Lane(i), frame)
				lane.unread += len(lane.waiting[j]) - len(frame)
			}
		}
		c.network.heal(l)
	}
	return Summary{}, nil
}

// garble returns a frame with a wrong copy in front of some of its messages.
func (c *cluster) garble(lane wire.Lane, frame []byte) []byte {
	var out wire.Encoder
	d, wrong := wire.NewDecoder(frame), wire.NewDecoder(frame)
	for id, m := d.Next(); m != nil; id, m = d.Next() {
		if to, lie := wrong.Next(); c.chance(0.5) {
			c.garbleValue(reflect.ValueOf(lie).Elem())
			if c.chance(0.1) {
				to = shard.ID(c.rng.IntN(len(c.truths)))
			} else if lane != wire.Live && c.chance(0.05) { // The simulator itself reads the live lane.
				to = shard.MaxShards
			}
			out.Add(d.From, to, lie)
		}
		out.Add(d.From, id, m)
	}
	return out.Take()
}

func (c *cluster) garbleValue(v reflect.Value) {
	step := uint64(c.rng.IntN(7) - 3)
	switch {
	case v.Type() == reflect.TypeFor[shard.Entry]():
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			if c.chance(0.3) {
				c.garbleValue(v.Field(i))
			}
		}
	case v.Kind() == reflect.Slice && v.Len() > 0:
		i, j := c.rng.IntN(v.Len()), c.rng.IntN(v.Len())
		c.garbleValue(v.Index(i))
		v.Index(j).Set(v.Index(c.rng.IntN(v.Len())))
		v.Set(v.Slice(c.rng.IntN(2), v.Len()))
	case v.Kind() == reflect.Bool:
		v.SetBool(!v.Bool())
	case v.Kind() == reflect.String:
		v.SetString(string(pick(c.rng, c.nodes...).ID))
	case v.CanInt():
		v.SetInt(pick(c.rng, 0, math.MinInt64, math.MaxInt64, v.Int()+int64(step), v.Int()*2))
	case v.CanUint():
		v.SetUint(pick(c.rng, 0, math.MaxUint64, v.Uint()+step, v.Uint()+step, v.Uint()*2))
	}
}
