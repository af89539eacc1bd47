package shard

import (
	"slices"
	"testing"
)

func TestOnlyALongStringThatKeepsItsValueOmitsIt(t *testing.T) {
	long := Effect{Kind: Put, Key: []byte("k"), Value: make([]byte, maxRepeatedBytes+1), ExpiresAt: 7, KeepsValue: true}
	short, head, changed := long, long, long
	short.Value, head.Type, changed.KeepsValue = long.Value[1:], TypeHash, false
	for name, test := range map[string]struct {
		effect Effect
		level  Level
		want   EffectKind
	}{
		"a long string":           {long, Level5, SetExpiry},
		"beside the last release": {long, Level4, Put},
		"a short string":          {short, Level5, Put},
		"a collection":            {head, Level5, Put},
		"a new value":             {changed, Level5, Put},
	} {
		entry, err := ParseEntry(Draft{Level: test.level, Effects: []Effect{test.effect}}.After(Point{}).Bytes())
		if err != nil {
			t.Fatal(err)
		}
		got := slices.Collect(entry.Effects())[0]
		sent := len(entry.Bytes()) > maxRepeatedBytes
		if got.Kind != test.want || got.ExpiresAt != 7 || len(got.Value)+int(got.ValueBytes) != len(test.effect.Value) || sent != (test.want == Put) {
			t.Errorf("%s: an entry of %d bytes has kind %d until %d", name, len(entry.Bytes()), got.Kind, got.ExpiresAt)
		}
	}
}
