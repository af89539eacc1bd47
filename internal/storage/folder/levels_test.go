package folder

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestAFolderKeepsItsHighestLevels(t *testing.T) {
	dir, first := used(t)
	high := shard.Levels{Level: shard.Level5, Needs: shard.Level5}
	for _, step := range []struct {
		give, want shard.Levels
	}{
		{shard.Levels{}, shard.Levels{}},
		{shard.Levels{Needs: shard.Level5}, shard.Levels{Needs: shard.Level5}},
		{high, high},
		{shard.Levels{}, high},
	} {
		f := open(t, dir, vfs.Default)
		boot(t, f)
		must(t, f.RaiseLevels(step.give))
		for _, name := range labelNames {
			text, err := f.readSealed(name, maxLabelBytes)
			if must(t, err); !strings.Contains(string(text), `"format":2,`) || f.Levels() != step.want || !f.Verified(first) {
				t.Errorf("after %+v, the folder has %+v, and %s holds %s", step.give, f.Levels(), name, text)
			}
		}
		must(t, f.Close())
	}
}

func TestAFolderThatNeedsALaterLevelIsRefusedUntouched(t *testing.T) {
	dir, _ := used(t)
	f := open(t, dir, vfs.Default)
	must(t, errors.Join(f.RaiseLevels(shard.Levels{Needs: shard.NewestLevel + 1}), f.Close()))
	before := listing(t, dir)
	if _, err := Open(dir, vfs.Default, "n1"); !errors.Is(err, ErrNewerFormat) || listing(t, dir) != before {
		t.Errorf("got %v", err)
	}
}
