package transfer

import (
	"encoding/binary"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

// FuzzPast requires that the entries which come with a snapshot are taken only as a chain.
func FuzzPast(f *testing.F) {
	first := shard.Draft{Epoch: 1}.After(shard.Point{})
	second := shard.Draft{Epoch: 1}.After(first.Point)
	var sound []byte
	for _, e := range []shard.Entry{first, second} {
		sound = append(binary.AppendUvarint(sound, uint64(len(e.Bytes()))), e.Bytes()...)
	}
	f.Add(sound)
	f.Fuzz(func(t *testing.T, chunk []byte) {
		entries, _ := parseEntries(chunk, shard.Point{}, second.Point)
		if len(entries) > 2 || len(entries) == 2 && entries[0].Point != first.Point {
			t.Errorf("it took %d entries, from %v on", len(entries), entries[0].Point)
		}
	})
}
