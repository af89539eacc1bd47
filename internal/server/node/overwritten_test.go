package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestAConflictingCopyIsSavedWholeOrStays(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	n := &node{Options: Options{ID: "n", Dir: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}}
	n.openVolume(t.Context())
	defer n.close()
	check(n.openFolder())
	_, err := n.openStorage("cluster")
	check(err)
	var last shard.Point
	var entries []shard.Entry
	for i := range 3 {
		e := shard.Draft{Epoch: 1, Effects: []shard.Effect{{Kind: shard.Put, Key: fmt.Append(nil, i), Value: []byte("v")}}}.After(last)
		last, entries = e.Point, append(entries, e)
	}
	check(n.state.Apply(0, entries))
	n.log.Reset(0, entries[1].Point) // Only the state has the first two.
	n.log.Append(0, entries[2:])

	n.diskStatus.Store(&wire.DiskStatus{Space: wire.Full})
	if err := n.keep(0, replica.Conflicting); !errors.Is(err, syscall.ENOSPC) || !slices.Equal(n.storeStatus().Unkept, []shard.ID{0}) {
		t.Fatalf("on a full disk it gave %v, and reports %+v", err, n.storeStatus())
	}
	n.diskStatus.Store(&wire.DiskStatus{})
	check(n.keep(0, replica.Conflicting))
	files, _ := filepath.Glob(filepath.Join(n.Dir, "overwritten", "conflict-*"))
	if len(files) != 1 || len(n.storeStatus().Unkept) != 0 {
		t.Fatalf("it wrote %v, and reports %+v", files, n.storeStatus())
	}
	text, err := os.ReadFile(files[0])
	check(err)
	var keys []string
	for line := range strings.Lines(string(text)) {
		var kept keptLine
		check(json.Unmarshal([]byte(line), &kept))
		keys = append(keys, *kept.Key)
	}
	if slices.Sort(keys); !slices.Equal(keys, []string{"0", "1", "2"}) {
		t.Errorf("it saved %s", text)
	}
}
