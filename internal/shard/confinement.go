package shard

import (
	"bytes"
	"fmt"
)

// Confinement is the keys and channels that a token may use. A nil one has them all.
type Confinement struct {
	Database Database `json:"database"`
	Prefix   string   `json:"prefix,omitempty"` // Of the keys' names.
	// Channels is the prefix of the channels. If it is nil there are none, since a channel belongs to no database.
	Channels *string `json:"channels,omitempty"`
}

func hasPrefix(name []byte, prefix string) bool {
	return len(name) >= len(prefix) && string(name[:len(prefix)]) == prefix
}

// HasKey reports that a stored key is within c. For the prefix of a scan, all keys that start with that are.
func (c *Confinement) HasKey(key []byte) bool {
	return c == nil || DatabaseOf(key) == c.Database && hasPrefix(NameOf(key), c.Prefix) && !Reserved(key)
}

// HasChannel reports that a channel is within c. One that announces expiries is if its keys are.
func (c *Confinement) HasChannel(name []byte) bool {
	if database, rest, ofKey, is := cutEvent(name); is && c != nil {
		key, ok := database.Store(rest)
		return c.HasDatabase(database) || ofKey && ok && c.HasKey(key)
	}
	return c == nil || c.Channels != nil && hasPrefix(name, *c.Channels)
}

// HasDatabase reports that all keys of a database are within c.
func (c *Confinement) HasDatabase(d Database) bool {
	return c == nil || d == c.Database && c.Prefix == ""
}

// HasTag reports that all keys of a tag are within c. Under a Prefix they never are, since a tag may stand anywhere in a key.
func (c *Confinement) HasTag(tag []byte) bool { return c.HasDatabase(DatabaseOfTag(tag)) }

// Shows reports that an effect concerns a key or a channel within c.
func (c *Confinement) Shows(e Effect) bool {
	switch {
	case e.Kind.IsMessage():
		return c.HasChannel(e.Key)
	case e.Kind == DeleteTag:
		return c == nil || DatabaseOfTag(e.Key) == c.Database
	case e.Kind.OfElements():
		return c.HasKey(ElementKey(e.Key).Owner())
	}
	return c.HasKey(e.Key)
}

// Narrow returns the parts of some entries that c Shows. It does not change the list.
func (c *Confinement) Narrow(entries []Entry) (kept []Entry) {
	if c == nil {
		return entries
	}
	var effects []Effect
	for _, e := range entries {
		effects = effects[:0]
		r := e.body()
		r.receipt()
		for len(r.rest) > 0 {
			if effect := r.effect(); c.Shows(effect) {
				effects = append(effects, effect)
			}
		}
		if len(effects) > 0 {
			kept = append(kept, e.Part(effects))
		}
	}
	return kept
}

// Part returns an entry with only some effects. It keeps e's position and times, and whether it IsExpiry. It tells
// nothing of the request or its outcome, which may be another client's, and its hash means nothing.
func (e Entry) Part(effects []Effect) Entry {
	part := Draft{Epoch: e.Epoch, Time: e.Receipt().Time, Date: e.Date(), Effects: effects}
	if !e.IsExpiry() {
		part.Outcome = Outcome{}.Pack()
	}
	return part.After(Point{Position: e.Position - 1})
}

// Append encodes c, for ParseConfinement.
func (c *Confinement) Append(dst []byte) []byte {
	dst = appendBytes(append(dst, byte(c.Database>>8), byte(c.Database)), []byte(c.Prefix))
	if c.Channels != nil {
		dst = appendBytes(dst, []byte(*c.Channels))
	}
	return dst
}

// ParseConfinement is the inverse of Append.
func ParseConfinement(encoded []byte) (_ *Confinement, ok bool) {
	if len(encoded) < 2 {
		return nil, false
	}
	r := reader{rest: encoded[2:]}
	c := &Confinement{Database: Database(encoded[0])<<8 | Database(encoded[1]), Prefix: string(r.bytes())}
	if len(r.rest) > 0 {
		c.Channels = new(string(r.bytes()))
	}
	return c, !r.failed && bytes.Equal(c.Append(nil), encoded)
}

// Keys describes the keys within c.
func (c *Confinement) Keys() string {
	if c.Prefix == "" {
		return fmt.Sprintf("the keys of database %d", c.Database)
	}
	return fmt.Sprintf("the keys of database %d that start with %q", c.Database, c.Prefix)
}

// String describes c.
func (c *Confinement) String() string {
	switch {
	case c.Channels == nil:
		return c.Keys() + ", and no channels"
	case *c.Channels == "":
		return c.Keys() + ", and all channels"
	}
	return fmt.Sprintf("%s, and the channels that start with %q", c.Keys(), *c.Channels)
}
