package folder

import (
	"encoding/json"
	"maps"
	"slices"
	"strconv"

	"github.com/cascade-kv/cascade/internal/shard"
)

// loadOptional returns what saveJSON last saved, or the zero value if that is missing or damaged.
func loadOptional[T any](f *Folder, name string, maxBytes int64) (none T, err error) {
	var value T
	text, err := f.readOptional(name, maxBytes)
	if err != nil || json.Unmarshal(text, &value) != nil {
		return none, f.explain(err)
	}
	return value, nil
}

// saveByShard is saveJSON for a value of each shard. A sync set's shards mostly have the same, which it encodes once.
func saveByShard[V any](f *Folder, name string, values map[shard.ID]V, equal func(a, b V) bool) (err error) {
	var last V
	var encoded []byte
	text := []byte{'{'}
	for i, id := range slices.Sorted(maps.Keys(values)) {
		if value := values[id]; i == 0 || !equal(value, last) {
			if encoded, err = json.Marshal(value); err != nil {
				return err
			}
			last = value
		}
		if i == 0 {
			text = slices.Grow(text, len(values)*(len(encoded)+len(`,"00000":`)))
		} else {
			text = append(text, ',')
		}
		text = strconv.AppendUint(append(text, '"'), uint64(id), 10)
		text = append(append(text, `":`...), encoded...)
	}
	return f.save(name, append(text, '}'), new([]byte))
}

func saveJSON[T any](f *Folder, name string, value T) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return f.save(name, text, new([]byte))
}
