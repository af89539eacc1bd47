package wire

import "github.com/cascade-kv/cascade/internal/shard"

// ErrWholeShard refuses a Follow without a Tag. That lists every key, as an export does.
var ErrWholeShard = Refuse(NoPerm, "following a whole shard needs the admin token, or one with --feeds that is not confined; name a tag")

// ErrNoFeeds refuses any feed.
var ErrNoFeeds = Refuse(NoPerm, "this token may not read feeds, which show deleted values; one that is made with --feeds may")

// ErrOutside refuses what passes a token's confinement.
func ErrOutside(c *shard.Confinement) *Refusal {
	return Refuse(NoPerm, "this token may use only %s", c)
}
