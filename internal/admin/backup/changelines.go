package backup

import (
	"strconv"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
)

// A line of the stream of changes says where and when the change was made, and what it did. Then it has the fields of a backup's line.

// appendOrigin begins a line.
func appendOrigin(dst []byte, id shard.ID, at shard.Position, date shard.WallTime) []byte {
	dst = strconv.AppendUint(append(dst, `{"shard":`...), uint64(id), 10)
	dst = strconv.AppendUint(append(dst, `,"position":`...), uint64(at), 10)
	return strconv.AppendInt(append(dst, `,"time_ms":`...), int64(date), 10)
}

// appendEntry adds a line for each of an entry's changes.
func appendEntry(dst []byte, id shard.ID, e shard.Entry) []byte {
	date, expires := e.Date(), e.IsExpiry()
	for c := range command.Changes(e) {
		dst = appendOrigin(dst, id, e.Position, date)
		if expires {
			dst = append(dst, `,"expired":true`...)
		}
		dst = appendChange(dst, &c, itemOf(&c))
	}
	return dst
}

// appendRow adds the line of a key that was there before the stream began.
func appendRow(dst []byte, id shard.ID, at shard.Position, read shard.WallTime, it item) []byte {
	dst = append(appendOrigin(dst, id, at, read), `,"initial":true`...)
	return appendChange(dst, &command.Change{Effect: shard.Effect{Kind: shard.Put, Key: it.Key, Type: it.Type}}, it)
}

// appendChange ends a line. The item is what the change puts.
func appendChange(dst []byte, c *command.Change, it item) []byte {
	database, name := c.Place()
	dst = append(append(dst, `,"op":"`...), c.Word()...)
	dst = strconv.AppendUint(append(dst, `","database":`...), uint64(database), 10)
	dst = appendField(append(dst, ','), "key", name)
	if c.Kind == shard.Put {
		dst = appendContents(dst, it)
	}
	if len(c.Removed) > 0 {
		dst = append(dst, `,"removed":[`...)
		for _, name := range c.Removed {
			dst = append(appendName(append(dst, '{'), c.Type, name), "},"...)
		}
		dst[len(dst)-1] = ']'
	}
	return appendLineEnd(dst, it.ExpiresAt)
}
