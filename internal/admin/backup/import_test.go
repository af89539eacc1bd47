package backup

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/shard"
)

func TestStraysAreAwaitedForAsLongAsAPrimaryStalls(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 2})
	c := connect(t, cluster, "")
	for _, node := range cluster.Nodes {
		node.Pause()
	}
	done := make(chan error, 1)
	go func() { done <- c.AwaitStrays(t.Context()) }()
	time.Sleep(drainTime + time.Second)
	resumed := time.Now()
	for _, node := range cluster.Nodes {
		node.Resume()
	}
	must(t, <-done)
	if had := time.Since(resumed); had < drainTime {
		t.Errorf("the nodes had %v to read their sockets, want %v", had, drainTime)
	}
}

func TestALineThatContinuesAStoredKeyOfAnotherTypeIsTheLastToBeRead(t *testing.T) {
	t.Parallel()
	c := connect(t, devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 4}), "")
	want := table{}
	for i := range 6 { // More than one read can return.
		want[fmt.Sprint("{t}", i)] = cell{value: strings.Repeat("v", shard.MaxValueBytes)}
	}
	_, err := c.Import(t.Context(), want.lines(), 1)
	must(t, err)
	const bad = 1001
	var text strings.Builder
	for line := 1; line < 2*bad; line++ {
		if line >= bad && line < bad+6 {
			fmt.Fprintf(&text, `{"key":"{t}%d","type":"set","continues":true,"members":[{"name":"m"}]}`+"\n", line-bad)
			continue
		}
		if fmt.Fprintf(&text, `{"key":"%d","value":"v"}`+"\n", line); line < bad {
			want[fmt.Sprint(line)] = cell{value: "v"}
		}
	}
	done, err := c.Import(t.Context(), strings.NewReader(text.String()), 1)
	exported(t, c).mustEqual(t, want)
	if wantError(t, err, `line 1001: it continues the key "{t}0"`); done.Through != bad-1 {
		t.Errorf("the import reports line %d as its last, want %d", done.Through, bad-1)
	}
}

func TestAnImportGoesOnWithinACollectionThatALaterLineHasReplaced(t *testing.T) {
	const text = `{"key":"k","type":"set","members":[{"name":"a"}]}
{"key":"k","type":"set","continues":true,"members":[{"name":"b"}]}
{"key":"k","value":"v"}
`
	c := oneShard(t)
	for _, first := range []Line{1, 2, 1} {
		_, err := c.Import(t.Context(), strings.NewReader(text), first)
		must(t, err)
		_, err = c.Import(t.Context(), io.MultiReader(strings.NewReader(text)), first) // As from a pipe.
		must(t, err)
		exported(t, c).mustEqual(t, table{"k": {value: "v"}})
	}
}

func TestALineThatIsHeldBackFailsUnlessItsKeyIsReplaced(t *testing.T) {
	const text = `{"key":"replaced","type":"set","continues":true,"members":[{"name":"a"}]}
{"key":"replaced","value":"v"}
{"key":"theirs","type":"set","continues":true,"members":[{"name":"b"}]}
{"key":"later","value":"v"}
`
	c, want := oneShard(t), table{"replaced": {value: "v"}, "theirs": {value: "a program's"}}
	_, err := c.Import(t.Context(), want.lines(), 1)
	must(t, err)
	for _, input := range []io.Reader{strings.NewReader(text), io.MultiReader(strings.NewReader(text))} {
		done, err := c.ImportAgain(t.Context(), input, 1)
		if wantError(t, err, `line 3: it continues the key "theirs"`); done.Through != 2 {
			t.Errorf("the import reports line %d as its last, want 2", done.Through)
		}
		exported(t, c).mustEqual(t, want)
		want["later"] = cell{value: "v"} // Nobody can look ahead in a pipe.
	}
}

func TestALineIsHeldBackWhereverItsRoundBegins(t *testing.T) {
	const text = `{"key":"k","value":"1"}
{"key":"k","type":"set","continues":true,"members":[{"name":"a"}]}
{"key":"k","value":"2"}
`
	r := roundOf(t, text)
	kept, err := r.merge(nil, false, holdbackFor(t.Context(), strings.NewReader(text), false), 0)
	if err != nil || kept.Through != 3 || len(r.rows) != 1 || string(r.rows[0].Value) != "2" {
		t.Errorf("one round of all three lines leaves %+v, through line %d: %v", r.rows, kept.Through, err)
	}
}

func roundOf(t *testing.T, text string) (r round) {
	_, err := readLines(strings.NewReader(text), 1, func(row item, line Line) error {
		r.rows, r.lines = append(r.rows, row), append(r.lines, line)
		return nil
	})
	must(t, err)
	return r
}

func TestAnImportLooksAheadPastALineOfHomes(t *testing.T) {
	file := strings.NewReader(`{"type":"homes","homes":[{"name":"eu"}]}
{"key":"k","type":"set","continues":true,"members":[{"name":"a"}]}
{"type":"homes","homes":[{"name":"eu"}]}
{"key":"k","value":"v"}
`)
	if !holdbackFor(t.Context(), file, false).mayBeReplaced([]byte("k"), 2, 0) {
		t.Error("it finds no line that replaces the key")
	}
}
