package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"unicode/utf8"

	"github.com/cascade-kv/cascade/internal/core"
	"github.com/cascade-kv/cascade/internal/replica"
	"github.com/cascade-kv/cascade/internal/shard"
)

// A kept file's name starts with why its copy was overwritten.
const (
	conflictPrefix  = "conflict-"
	abandonedPrefix = "abandoned-"
)

const keepBatchBytes = 1 << 20

var errGarbled = errors.New("the log is damaged, and is no other history")

// keeper saves a copy's log for the operator before a snapshot replaces it with another
// history. The copy is frozen meanwhile.
type keeper struct {
	node *node
	next replica.Snapshots
}

// Fetch implements replica.Snapshots.
func (k keeper) Fetch(id shard.ID, donor shard.NodeID, atLeast shard.Position) {
	k.node.tasks.Go(func() {
		var conflicts, abandoned bool
		k.node.engine.step(func(c *core.Core) { conflicts, abandoned = c.Superseded(id) })
		if conflicts {
			k.keep(id, conflictPrefix)
		} else if abandoned {
			k.keep(id, abandonedPrefix)
		}
		k.next.Fetch(id, donor, atLeast)
	})
}

func (k keeper) keep(id shard.ID, prefix string) {
	n := k.node
	extent := n.log.Extent(id)
	if extent.Last == extent.Base {
		return
	}
	name := fmt.Sprintf("%sshard%d-%d-%x.jsonl", prefix, id, extent.Last.Position, extent.Last.Hash)
	n.Threads.Busy(true)
	defer n.Threads.Busy(false)
	switch path, err := n.folder.KeepOverwritten(name, func(w io.Writer) error { return writeLog(w, n.log, id) }); {
	case err == nil:
		n.Logger.Warn("another history replaces this copy; the writes in its log are kept", "shard", id, "file", path)
	case !errors.Is(err, errGarbled):
		n.Logger.Error("another history replaces this copy, and its writes cannot be kept", "shard", id, "error", err)
	}
}

// keptLine is one effect. Bytes that are not UTF-8 go in base64, as in an export.
type keptLine struct {
	Position    shard.Position `json:"position"`
	Epoch       shard.Epoch    `json:"epoch"`
	Op          string         `json:"op"`
	Key         *string        `json:"key,omitempty"`
	KeyBase64   []byte         `json:"key_base64,omitempty"`
	Value       *string        `json:"value,omitempty"`
	ValueBase64 []byte         `json:"value_base64,omitempty"`
	ExpiresAt   shard.WallTime `json:"expires_at_ms,omitempty"`
}

var keptOps = map[shard.EffectKind]string{shard.Put: "put", shard.Delete: "delete", shard.DeleteTag: "delete-tag"}

// writeLog writes every effect that the log holds of a shard, oldest first.
func writeLog(w io.Writer, log replica.Log, id shard.ID) error {
	out, extent := json.NewEncoder(w), log.Extent(id)
	out.SetEscapeHTML(false)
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
	for effect := range e.Effects() {
		line := keptLine{Position: e.Position, Epoch: e.Epoch, Op: keptOps[effect.Kind], ExpiresAt: effect.ExpiresAt}
		if line.Key, line.KeyBase64 = textOrBytes(effect.Key); effect.Kind == shard.Put {
			line.Value, line.ValueBase64 = textOrBytes(effect.Value)
		}
		if err := out.Encode(line); err != nil {
			return err
		}
	}
	return nil
}

func textOrBytes(b []byte) (*string, []byte) {
	if utf8.Valid(b) {
		return new(string(b)), nil
	}
	return nil, b
}
