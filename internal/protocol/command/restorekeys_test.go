package command

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestChangesLeaveOutARestoresOwnKeys(t *testing.T) {
	inDatabase, _ := shard.Database(1).Store([]byte("b"))
	effects := []shard.Effect{
		{Kind: shard.Put, Key: shard.RestoreLock(0, 1)}, {Kind: shard.Put, Key: []byte("a")},
		{Kind: shard.Delete, Key: shard.RestoreLock(0, 1)}, {Kind: shard.Put, Key: inDatabase},
	}
	var names string
	for change := range Changes(shard.Draft{Effects: effects}.After(shard.Point{})) {
		_, name := change.Place()
		names += string(name)
	}
	if names != "ab" {
		t.Errorf("the changes are of %q", names)
	}
}
