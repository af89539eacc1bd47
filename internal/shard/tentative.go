package shard

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// ConfigDigest tells a config from its rivals, which have the same epoch. It is never zero.
type ConfigDigest uint64

// Digest covers all that Rivals compares.
func (c Config) Digest() ConfigDigest {
	text := binary.AppendUvarint(nil, uint64(c.Generation))
	for _, m := range c.Members {
		text = binary.AppendUvarint(appendBytes(text, []byte(m.Node)), uint64(m.Boot))
	}
	return ConfigDigest(xxh3.Hash(text) | 1)
}

// FirstEntry returns the empty entry with which a primary begins the config's epoch (S20). From Level5
// it has the digest in place of an outcome, so every log that reaches the epoch shows whose it is.
func (c Config) FirstEntry(level Level) Draft {
	if level < Level5 {
		return Draft{}
	}
	return Draft{Outcome: Outcome{Results: []int64{int64(c.Digest())}}.Pack()}
}

// ConfigDigest returns that of the config whose FirstEntry this is, or zero.
func (e Entry) ConfigDigest() ConfigDigest {
	receipt := e.Receipt()
	if receipt.Request != (RequestID{}) || len(receipt.Outcome) == 0 {
		return 0
	}
	results := receipt.Outcome.Unpack().Results
	if len(results) != 1 {
		return 0
	}
	return ConfigDigest(results[0])
}

// Swap replaces a config with the next one (S1).
type Swap struct {
	From, Next Config
	Witnesses  []NodeID // Of Next.
	// Tentative makes the store keep From until Next is settled (S20). It needs Level5. Only such
	// a swap replaces a hidden config, since a proposer that trusts all disks has waited for no vouches.
	Tentative     bool
	FromWitnesses *Witnesses // Nil if the proposer has not read them yet.
}

// Stored is what the control store has of a shard's config.
type Stored struct {
	Config Config // The one that it answers with.
	// Hidden has replaced that one, but was still tentative when the store restarted. A rival
	// may have taken effect in its place, so no node may adopt it (S20). It is usually zero.
	Hidden Config
}

// Hides reports that there is a hidden config.
func (s Stored) Hides() bool { return s.Hidden.Epoch != 0 }

// Last returns the hidden config if there is one, and otherwise the other.
func (s Stored) Last() Config {
	if s.Hides() {
		return s.Hidden
	}
	return s.Config
}

// Assent is a node's word that it knows of no rival to a hidden config.
type Assent struct {
	Named   []NodeID `json:"named,omitempty"`   // By its intent.
	Emptied bool     `json:"emptied,omitempty"` // Its folder may have lost what it knew.
}

// Assents has those of one shard.
type Assents map[NodeID]Assent
