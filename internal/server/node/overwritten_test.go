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

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/protocol/walltime"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

type emptyLog struct{ command.Log }

func (emptyLog) Row([]byte) shard.Row               { return shard.Row{} }
func (emptyLog) Element(_, _ []byte) ([]byte, bool) { return nil, false }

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
		effects, _ := new(command.Scratch).Evaluate([]shard.Op{
			{Kind: shard.OpPut, Key: fmt.Append(nil, i), Value: []byte("v")},
			command.AddOp(fmt.Append(nil, "small", i), shard.TypeSortedSet, []command.Member{{Name: []byte("s"), Score: 1.5}}),
			command.AddOp(fmt.Append(nil, "large", i), shard.TypeHash, []command.Member{{Name: []byte("l"), Value: make([]byte, 2000)}}),
		}, emptyLog{}, last.Position+1, walltime.Span{})
		e := shard.Draft{Epoch: 1, Effects: effects}.After(last)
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
		if kept.Op == "put" {
			keys = append(keys, *kept.Key)
		}
		for _, m := range kept.Members {
			keys = append(keys, *kept.Key+":"+*m.Name+m.Score)
		}
	}
	if slices.Sort(keys); !slices.Equal(keys, strings.Fields("0 1 2 large0:l large1:l large2:l small0:s1.5 small1:s1.5 small2:s1.5")) {
		t.Errorf("it saved %s", text)
	}
}
