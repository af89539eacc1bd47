package replica

import (
	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/shard"
)

// SharedDate is the one date by which readers judge some resting copies (F6).
type SharedDate interface {
	// Cover makes it a copy's date, until the next Observer.Readable of that copy.
	Cover(id shard.ID)
	// Publish gives every covered copy a newer date.
	Publish(proven freshness.Date)
}

// MayRest reports that the copy has nothing left to do, and would lose nothing if it had only this proof.
func (c *Copy) MayRest(p freshness.Proof) bool {
	return !c.changed && !c.Applying() && !c.Frozen() && len(c.tail) == 0 && c.committed == p.Point && c.Proofs.AddsNothingTo(p) &&
		p.Date.Anchor != 0 && p.Date.Anchor >= c.host.SteadySince()
}

// Rest makes the copy go by a proof that is renewed in place. It must Wake before it changes, or that proof ceases to speak of it.
func (c *Copy) Rest(shared *freshness.Proof) { c.shared = shared }

// Wake makes the shared proof, as it is now, the copy's own.
func (c *Copy) Wake() {
	p := *c.shared
	p.Point, c.shared = c.committed, nil
	c.Prove(p)
	c.wokeWith = p.Date
	c.Touch()
}

// Withhold says whether this node's answers to shared rounds leave the shard out, as if it had seen a later epoch. Seeing one ends that.
func (c *Copy) Withhold(withheld bool) {
	epochs, told := &c.host.Epochs, shard.Point{Epoch: c.highest}
	if withheld {
		told.Epoch++
	}
	epochs.Revise(epochs.Revision() + 1)
	epochs.Set(c.ID, told)
}

func (c *Copy) newestProof() freshness.Proof {
	if c.shared != nil {
		return *c.shared
	}
	return c.Proofs.Newest()
}
