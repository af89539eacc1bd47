package shard

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"
)

func TestNoNameReachesAnotherDatabase(t *testing.T) {
	pieces := rapid.SampledFrom([]string{"{", "}", "{}", "0001", "4095", "4096", "x", "\x00", RestorePrefix, string(Database(1).Prefix())})
	rapid.Check(t, func(t *rapid.T) {
		var name []byte
		for _, piece := range rapid.SliceOfN(pieces, 0, 6).Draw(t, "name") {
			name = append(name, piece...)
		}
		d := rapid.SampledFrom([]Database{0, 1, 1023, Databases - 1}).Draw(t, "database")
		key, ok := d.Store(name)
		switch everStored := !bytes.HasPrefix(name, []byte(RestorePrefix)); {
		case !ok && (d != 0 || everStored):
			t.Fatal("the name is refused")
		case !ok:
		case DatabaseOf(key) != d || !bytes.Equal(NameOf(key), name) || DatabaseOfTag(Tag(key)) != d:
			t.Fatalf("it is stored as %q, with the tag %q", key, Tag(key))
		case d != 0 && (Reserved(key) || !bytes.HasPrefix(key, []byte(RestorePrefix))):
			t.Fatalf("a restore, or a client of an earlier release, could have written %q", key)
		}
	})
}

func TestNoRestoresLockIsInADatabase(t *testing.T) {
	for id := range ID(MaxShards) {
		if lock := RestoreLock(id, MaxShards); !Reserved(lock) {
			t.Fatalf("%q is not reserved", lock)
		}
	}
}
