package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"
	"unicode/utf8"

	commands "github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/protocol/core"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/wire"
)

const keepBatchBytes = 1 << 20

var (
	errGarbled = errors.New("the log is damaged, and is no other history")
	errAhead   = errors.New("the snapshot is of an earlier history than this copy")
)

// unkept has the shards whose copies stay as they are, because they could not be saved.
type unkept struct {
	mu     sync.Mutex
	shards map[shard.ID]bool
}

// set reports whether that is news.
func (u *unkept) set(id shard.ID, stays bool) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	was := u.shards[id]
	if delete(u.shards, id); stays {
		if u.shards == nil {
			u.shards = map[shard.ID]bool{}
		}
		u.shards[id] = true
	}
	return was != stays
}

func (u *unkept) list() []shard.ID {
	u.mu.Lock()
	defer u.mu.Unlock()
	return slices.Sorted(maps.Keys(u.shards))
}

// giveWay returns nil once a snapshot at next may replace a frozen copy (S15).
func (n *node) giveWay(id shard.ID, next shard.Point) error {
	fate := replica.Ahead // A node that has stopped judges nothing.
	n.engine.step(func(c *core.Core) { fate = c.FateOf(id, next) })
	switch fate {
	case replica.Continued:
		return nil
	case replica.Ahead:
		return errAhead
	default:
		return n.keep(id, fate)
	}
}

// keep saves a copy for the operator. It returns nil if the copy may then be destroyed.
func (n *node) keep(id shard.ID, fate replica.Fate) error {
	extent, whole := n.log.Extent(id), fate == replica.Conflicting
	if extent.Last.Position == 0 || extent.Last == extent.Base && !whole {
		return nil
	}
	n.Threads.Busy(true)
	defer n.Threads.Busy(false)
	n.log.Hold(id, extent.Base.Position, keepHold)
	name := fmt.Sprintf("%s-shard%d-%d-%x.jsonl", fate, id, extent.Last.Position, extent.Last.Hash)
	path, err := n.folder.KeepOverwritten(name, func(w io.Writer) error {
		// Damage must repair itself even on a full disk, so it is looked for first.
		if err := writeLog(io.Discard, n.log, id); err != nil {
			return err
		}
		if whole {
			if err := n.writeRows(w, id, n.log.Extent(id).Base.Position); err != nil {
				return err
			}
		}
		if err := writeLog(w, n.log, id); err != nil {
			return err
		}
		n.Logger.Warn("another history takes the place of this copy; its writes are kept in the folder `overwritten`", "shard", id, "file", name)
		return nil
	})
	if errors.Is(err, errGarbled) {
		err = nil
	}
	if n.unkept.set(id, err != nil) && err != nil {
		n.Logger.Error("a copy of another history cannot be saved, so it stays as it is", "shard", id, "file", path, "error", err)
	}
	return err
}

// removeUncompared lets the saved log of a copy that nothing contradicts last as long as the log itself
// would have. The other files are known to hold writes that no copy has, so only the operator removes them.
func (n *node) removeUncompared(before time.Time) {
	for _, name := range n.folder.OverwrittenBefore(string(replica.Uncompared), before) {
		if err := n.folder.RemoveOverwritten(name); err != nil {
			n.Logger.Warn("cannot erase a saved log; the next purge tries again", "file", name, "error", err)
		}
	}
}

// writeRows writes the rows that were last written at or before a position. It stops
// short of the room that the node's other shards need.
func (n *node) writeRows(w io.Writer, id shard.ID, upTo shard.Position) error {
	snapshot, err := n.state.Snapshot(id)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	out := newKeptEncoder(w)
	write := func(row shard.Row, line keptLine) error {
		if row.Version > upTo {
			return nil
		}
		if n.disk().Space != wire.Ample {
			return syscall.ENOSPC
		}
		line.Position = row.Version
		return out.Encode(line)
	}
	rows := state.NewRowReader(id, snapshot.Point.Position, func(row shard.Row) error {
		var change commands.Change
		change.Finish(shard.Effect{Kind: shard.Put, Type: row.Type, Key: row.Key, Value: row.Value, ExpiresAt: row.ExpiresAt})
		return write(row, lineOf(shard.Point{}, change))
	})
	rows.Elements = func(row shard.Row) error {
		member, ok := commands.MemberOf(shard.ElementKey(row.Key).Name(), row.Value)
		if !ok {
			return nil
		}
		line := keptLine{Op: "member", Members: []keptMember{keptMemberOf(member)}}
		line.Key, line.KeyBase64 = textOrBytes(shard.ElementKey(row.Key).Owner())
		return write(row, line)
	}
	var chunk []byte
	for cursor := state.Cursor(nil); ; {
		if chunk, cursor, err = snapshot.Read(chunk[:0], cursor, keepBatchBytes); err != nil || len(chunk) == 0 {
			return err
		}
		if err := rows.Add(chunk); err != nil {
			return err
		}
	}
}

func newKeptEncoder(w io.Writer) *json.Encoder {
	out := json.NewEncoder(w)
	out.SetEscapeHTML(false)
	return out
}

// keptLine is one effect. Bytes that are not UTF-8 go in base64, as in an export.
type keptLine struct {
	Position    shard.Position `json:"position"`
	Epoch       shard.Epoch    `json:"epoch,omitempty"`
	Op          string         `json:"op"`
	Key         *string        `json:"key,omitempty"`
	KeyBase64   []byte         `json:"key_base64,omitempty"`
	Value       *string        `json:"value,omitempty"`
	ValueBase64 []byte         `json:"value_base64,omitempty"`
	ExpiresAt   shard.WallTime `json:"expires_at_ms,omitempty"`

	Type    string       `json:"type,omitempty"`
	Whole   bool         `json:"whole,omitempty"`
	Members []keptMember `json:"members,omitempty"`
	Removed []keptMember `json:"removed,omitempty"`
}

type keptMember struct {
	Name        *string `json:"name,omitempty"`
	NameBase64  []byte  `json:"name_base64,omitempty"`
	Value       *string `json:"value,omitempty"`
	ValueBase64 []byte  `json:"value_base64,omitempty"`
	Score       string  `json:"score,omitempty"` // Unless it is zero. JSON's numbers cannot be infinite.

	ExpiresAt shard.WallTime `json:"expires_at_ms,omitempty"`
}

func keptMemberOf(m commands.Member) (kept keptMember) {
	kept.ExpiresAt = m.ExpiresAt
	if kept.Name, kept.NameBase64 = textOrBytes(m.Name); m.Value != nil {
		kept.Value, kept.ValueBase64 = textOrBytes(m.Value)
	} else if m.Score != 0 {
		kept.Score = string(commands.AppendScore(nil, m.Score))
	}
	return kept
}

var keptOps = map[shard.EffectKind]string{shard.Put: "put", shard.SetExpiry: "expire", shard.Delete: "delete", shard.DeleteTag: "delete-tag"}

// writeLog writes every effect that the log holds of a shard, oldest first.
func writeLog(w io.Writer, log replica.Log, id shard.ID) error {
	out, extent := newKeptEncoder(w), log.Extent(id)
	for prev := extent.Base; prev.Position < extent.Last.Position; {
		entries, err := log.Read(id, prev.Position+1, extent.Last.Position, keepBatchBytes)
		if errors.Is(err, replica.ErrTrimmed) {
			prev = log.Extent(id).Base
			continue
		} else if err != nil {
			return err
		}
		for _, e := range entries {
			if !e.Follows(prev) {
				return errGarbled
			}
			if err := writeEntry(out, e); err != nil {
				return err
			}
			prev = e.Point
		}
	}
	return nil
}

func writeEntry(out *json.Encoder, e shard.Entry) error {
	for change := range commands.Changes(e) {
		if err := out.Encode(lineOf(e.Point, change)); err != nil {
			return err
		}
	}
	return nil
}

func lineOf(at shard.Point, effect commands.Change) keptLine {
	line := keptLine{Position: at.Position, Epoch: at.Epoch, Op: keptOps[effect.Kind], ExpiresAt: effect.ExpiresAt}
	if line.Key, line.KeyBase64 = textOrBytes(effect.Key); effect.Type.IsCollection() {
		line.Op, line.Type, line.Whole = effect.Word(), effect.Type.String(), effect.Whole
		for _, member := range effect.Members {
			line.Members = append(line.Members, keptMemberOf(member))
		}
		for _, name := range effect.Removed {
			line.Removed = append(line.Removed, keptMemberOf(commands.Member{Name: name}))
		}
	} else if effect.Kind == shard.Put {
		line.Value, line.ValueBase64 = textOrBytes(effect.Value)
	}
	return line
}

func textOrBytes(b []byte) (*string, []byte) {
	if utf8.Valid(b) {
		return new(string(b)), nil
	}
	return nil, b
}
