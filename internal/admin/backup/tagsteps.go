package backup

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
)

// tagStep is the ops for a key, or for a piece of a collection.
type tagStep struct {
	ops     []shard.Op
	members int
	cost    int            // As item.cost has it.
	lapses  shard.WallTime // If not zero, the step changes nothing from then on, since it only adds fields that have expired.
}

type tagSteps []tagStep

func (steps tagSteps) cost() (sum int) {
	for _, step := range steps {
		sum += step.cost
	}
	return sum
}

// fitOneWrite reports that they are within the limits that a sender can know of.
func (steps tagSteps) fitOneWrite() bool {
	var ops, members, bytes int
	for _, step := range steps {
		ops, members = ops+len(step.ops), members+step.members
		for _, op := range step.ops {
			bytes += len(op.Key) + len(op.Value)
		}
	}
	return ops <= shard.MaxBatchKeys && members <= shard.MaxWriteVisits && bytes <= maxTagWriteBytes
}

// firstBatch returns at least one step, and as many more as make a small write.
func (steps tagSteps) firstBatch() tagSteps {
	n := 1
	for n < len(steps) && steps[:n+1].cost() <= batchBytes && steps[:n+1].fitOneWrite() {
		n++
	}
	return steps[:n]
}

// keyChange has the ways to make one key what it was.
type keyChange struct {
	key   string
	whole tagSteps // These replace or delete it.
	// patch leaves alone the members that are already right, so it is often one write where whole is many, and a failure
	// among its writes loses none of those. It is nil for all but large collections, and needs the listed key to be there.
	patch tagSteps
}

func deletionOf(key string) keyChange {
	return keyChange{key: key, whole: tagSteps{{ops: []shard.Op{{Kind: shard.OpDelete, Key: []byte(key)}}, cost: len(key)}}}
}

// changeTo takes whole items. The present one is zero if the key is absent.
func changeTo(wanted, present item) keyChange {
	// Fields that expire soonest go last. So by the time that an expiry changes the key's version, no step is left that matters.
	slices.SortStableFunc(wanted.members, func(a, b command.Member) int { return cmp.Compare(endOf(b), endOf(a)) })
	c := keyChange{key: string(wanted.Key)}
	for _, piece := range wanted.pieces() {
		c.whole = append(c.whole, storing(piece))
	}
	// A stream's members depend on each other, so a mixture of two is no stream.
	if c.whole.cost() > batchBytes && present.Type == wanted.Type && wanted.Type.IsCollection() && wanted.Type != shard.TypeStream {
		c.patch = patchOf(wanted, present)
	}
	return c
}

func endOf(m command.Member) shard.WallTime { return cmp.Or(m.ExpiresAt, math.MaxInt64) }

// storing returns the step for a string or a piece, whose first member is the last to expire.
func storing(piece item) tagStep {
	step := tagStep{ops: piece.appendOps(nil), members: len(piece.members), cost: piece.cost()}
	if piece.continues {
		step.lapses = piece.members[0].ExpiresAt
	}
	return step
}

func patchOf(wanted, present item) tagSteps {
	strays := make(map[string]command.Member, len(present.members))
	for _, m := range present.members {
		strays[string(m.Name)] = m
	}
	var differing, missing []command.Member
	for _, m := range wanted.members {
		if old, has := strays[string(m.Name)]; !has {
			missing = append(missing, m)
		} else if !sameMember(old, m) {
			differing = append(differing, m)
		}
		delete(strays, string(m.Name))
	}
	// The new deadline comes first, so that the old one cannot end the key between two writes.
	patch := tagSteps{{ops: []shard.Op{expiryOp(wanted.Key, wanted.ExpiresAt)}}}
	isStray := func(yield func(command.Member) bool) {
		for _, m := range present.members {
			if _, is := strays[string(m.Name)]; is && !yield(m) {
				return
			}
		}
	}
	_ = present.split(isStray, func(piece item) error {
		patch = append(patch, tagStep{ops: []shard.Op{piece.removal()}, members: len(piece.members), cost: piece.cost()})
		return nil
	})
	wanted.continues = true
	_ = wanted.split(slices.Values(differing), func(piece item) error {
		step := storing(piece)
		step.lapses = 0 // A field that has expired still removes the one that is there.
		patch = append(patch, step)
		return nil
	})
	_ = wanted.split(slices.Values(missing), func(piece item) error {
		patch = append(patch, storing(piece))
		return nil
	})
	return patch
}

func sameMember(a, b command.Member) bool {
	return bytes.Equal(a.Name, b.Name) && bytes.Equal(a.Value, b.Value) && a.Score == b.Score && a.ExpiresAt == b.ExpiresAt
}
