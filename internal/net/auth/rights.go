package auth

import (
	"errors"
	"fmt"
	"strings"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Feeds says which change feeds a token may read. They show values that have since been deleted.
type Feeds string

// The values of Feeds.
const (
	TagFeeds Feeds = ""     // Those of a tag or a numbered database. Every token of release 6e8a7280 has this.
	NoFeeds  Feeds = "none" // New tokens have this.
	AllFeeds Feeds = "all"  // Also whole shards and their rows, unless the token is confined.
)

// Terms are what a token may do beside its Access. The zero value has those of a token of release 6e8a7280.
type Terms struct {
	Within          *shard.Confinement `json:"within,omitempty"`
	Feeds           Feeds              `json:"feeds,omitempty"`
	WritesPerSecond int                `json:"writes_per_second,omitempty"` // At each server. Zero sets no limit.
	// OwnIDs gives a confined token request ids of its own. Only those that release f1b2a065 made lack it. It cannot
	// change while a token lasts, since a write that was repeated across the change would apply twice.
	OwnIDs bool `json:"own_ids,omitempty"`
}

// restrict reports that the terms take something from a token.
func (t Terms) restrict() bool {
	return t.Within != nil || t.Feeds == NoFeeds || t.WritesPerSecond != 0
}

func (t Terms) check(access Access) error {
	switch c := t.Within; {
	case t.Feeds != TagFeeds && t.Feeds != NoFeeds && t.Feeds != AllFeeds:
		return errors.New("the right to feeds is unknown")
	case access == Admin && t.restrict():
		return errors.New("an admin's token can be neither confined nor limited")
	case t.WritesPerSecond < 0:
		return errors.New("the writes a second cannot be negative")
	case t.WritesPerSecond > 0 && access < ReadWrite:
		return errors.New("a limit on writes needs a token that is read-write")
	case c == nil && t.OwnIDs:
		return errors.New("only a confined token has request ids of its own")
	case c == nil:
	case c.Database >= shard.Databases:
		return fmt.Errorf("the databases are numbered from 0 to %d", shard.Databases-1)
	case !isPrefix(c.Prefix) || c.Channels != nil && !isPrefix(*c.Channels):
		return fmt.Errorf("a prefix must be UTF-8, of at most %d bytes", shard.MaxKeyBytes)
	}
	return nil
}

func isPrefix(text string) bool {
	return len(text) <= shard.MaxKeyBytes && strings.ToValidUTF8(text, "") == text
}

// String describes the terms, or is empty for the zero value.
func (t Terms) String() string {
	var parts []string
	if t.Within != nil {
		parts = append(parts, "only "+t.Within.String())
	}
	if t.Within != nil && !t.OwnIDs {
		parts = append(parts, "shares request ids, so replace it")
	}
	if t.Feeds != TagFeeds {
		parts = append(parts, map[Feeds]string{NoFeeds: "no feeds", AllFeeds: "feeds"}[t.Feeds])
	}
	if t.WritesPerSecond != 0 {
		parts = append(parts, fmt.Sprintf("%d writes a second", t.WritesPerSecond))
	}
	return strings.Join(parts, "; ")
}

// Rights is all that a party may do at one server. A token keeps the same one for as long as its line in the list stays as it is.
type Rights struct {
	Access Access
	Terms
	Name string // The token's, or empty.
	// lists lets a gateway list database 0 for its clients that are confined to a part of that.
	lists bool
	quota *quota // Nil unless it is a token's.
}

var plainRights = [...]Rights{{Access: None}, {Access: ReadOnly}, {Access: ReadWrite}, {Access: Admin}}

// Rights returns those of a party that has no terms and no name.
func (a Access) Rights() *Rights { return &plainRights[a] }

// ReadsShards reports that the party may read all the rows and the log of a shard.
func (r *Rights) ReadsShards() bool {
	return r.Access == Admin || r.Feeds == AllFeeds && r.Within == nil
}
