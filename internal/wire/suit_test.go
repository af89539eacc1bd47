package wire

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestAnOlderCallerIsRefusedOnlyThePagesThatItCannotRead(t *testing.T) {
	const longestOfLevel5 = 1 + 8 + 1024
	for _, kind := range []shard.EffectKind{shard.PutElement, shard.DeleteElement} {
		for _, c := range []struct {
			caller    shard.Level
			nameBytes int
			want      Code
		}{{shard.Level5, longestOfLevel5, OK}, {shard.Level5, longestOfLevel5 + 1, Invalid}, {shard.Level6, shard.MaxMemberBytes, OK}} {
			effect := shard.Effect{Kind: kind, Key: shard.AppendElementKey(nil, []byte("k"), make([]byte, c.nameBytes))}
			page := Response{Verb: Follow, Entries: []shard.Entry{shard.Draft{Effects: []shard.Effect{effect}}.After(shard.Point{})}}
			if got := page.Suit(c.caller).Code; got != c.want {
				t.Errorf("%+v got %v", c, got)
			}
		}
	}
}
