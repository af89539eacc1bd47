package folder

import (
	"encoding/json"
	"maps"
	"slices"
	"strconv"

	"github.com/cascade-kv/cascade/internal/shard"
)

// tableValue is a type that JSON can always represent.
type tableValue[V any] interface {
	shard.Intent | shard.Seats
	Equal(V) bool
}

// shardTable is a JSON object with a value for each of some shards. Neighbours mostly have the same, and share its encoding.
type shardTable[V tableValue[V]] struct {
	encoded [][]byte // By shard.
	buffer  []byte
}

func (t *shardTable[V]) update(values map[shard.ID]V) {
	var last V
	var encoded []byte
	for _, id := range slices.Sorted(maps.Keys(values)) {
		if value := values[id]; encoded == nil || !value.Equal(last) {
			last = value
			encoded, _ = json.Marshal(value)
		}
		t.encoded = append(t.encoded, make([][]byte, max(0, int(id)+1-len(t.encoded)))...)
		t.encoded[id] = encoded
	}
}

// text is good until the next call.
func (t *shardTable[V]) text() []byte {
	t.buffer = append(t.buffer[:0], '{')
	for id, encoded := range t.encoded {
		if encoded == nil {
			continue
		}
		if len(t.buffer) > 1 {
			t.buffer = append(t.buffer, ',')
		}
		t.buffer = strconv.AppendInt(append(t.buffer, '"'), int64(id), 10)
		t.buffer = append(append(t.buffer, `":`...), encoded...)
	}
	t.buffer = append(t.buffer, '}')
	return t.buffer
}
