package main

import (
	"context"
	"encoding/json"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
)

func TestListingsEscapeWhatIsNotPlainText(t *testing.T) {
	for raw, want := range map[string]string{
		"héllo you": "héllo you", "": `""`, "a\tb": `"a\tb"`, "\x1b[2J": `"\x1b[2J"`,
		"\u009b": `"\u009b"`, "\xff": `"\xff"`, `"q"`: `"\"q\""`,
	} {
		if got := printable(raw); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestPutStopsWhileItWaitsForInput(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1})
	stdin, typed := io.Pipe()
	defer typed.Close()
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	go func() {
		_, _ = io.WriteString(typed, "half a val") // Returns once put has read it.
		interrupt()
	}()
	root, ended := newRootCommand(), make(chan error, 1)
	root.SetArgs([]string{"put", "k", "-", "--addr", cluster.Addr()})
	root.SetIn(stdin)
	go func() { ended <- root.ExecuteContext(ctx) }()
	select {
	case err := <-ended:
		if err == nil || !strings.Contains(err.Error(), "nothing was written") {
			t.Errorf("got %v", err)
		}
	case <-time.After(30 * time.Second):
		t.Error("put still waits for its input")
	}
}

func TestDataCommands(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 5, Shards: 2})
	t.Setenv("CASCADE_ADDR", cluster.Addr())
	const binary = "\x00\x1b\xff\n"
	run := func(line string, wantCode int) string {
		t.Helper()
		var out strings.Builder
		root, code := newRootCommand(), 0
		root.SetArgs(strings.Fields(line))
		root.SetIn(strings.NewReader(binary))
		root.SetOut(&out)
		err := root.ExecuteContext(t.Context())
		if err != nil {
			code = exitCode(err)
		}
		if code != wantCode {
			t.Fatalf("%s: exit code %d, want %d: %v\n%s", line, code, wantCode, err, &out)
		}
		return out.String()
	}
	run("put {u}a -", 0)
	run("put {u}b text", 0)
	run("put {u}b other --if-version 0", exitConflict)
	run("put {u}b other --if-version 1000 --if-version 0", 1)
	run("put {u}b other --ttl 1h --ttl 1ms", 1)
	run("del {u}b --id a --id b", 1)
	run("get {u}b --max-age 0 --max-age 5s", 1)
	run("scan {u} --limit 1 --limit 2", 1)
	run("scan {u} --from {u}a --from {u}b", 1)
	for line, want := range map[string]string{
		"get {u}a":                 binary,
		"scan {u}":                 "{u}a\t\"\\x00\\x1b\\xff\\n\"\n{u}b\ttext\n",
		"scan {u} --rev --limit 1": "{u}b\ttext\n",
	} {
		if got := run(line, 0); got != want {
			t.Errorf("%s: got %q, want %q", line, got, want)
		}
	}
	client, err := cascade.Dial(t.Context(), cluster.Addr(), cascade.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	if _, err := client.Batch(t.Context(), cascade.CommandOp(strings.Fields("HSET {c}h a 1 b \x00")), cascade.CommandOp(strings.Fields("ZADD {c}z 1.5 m")),
		cascade.CommandOp(strings.Fields("LPUSH {c}l b a"))); err != nil {
		t.Fatal(err)
	}
	if got := run("get {c}z", 0) + run("scan {c}", 0); got != "m\t1.5\n{c}h\thash\ta\t1\n{c}h\thash\tb\t\"\\x00\"\n{c}l\tlist\t-2\ta\n{c}l\tlist\t-1\tb\n{c}z\tzset\tm\t1.5\n" {
		t.Errorf("collections print as %q", got)
	}
	run("del --tag u", 0)
	run("get {u}b", exitAbsent)
	run("scan untagged", 1)
	run("watch", 1)
	if got := run("status", 0); !strings.Contains(got, "5 of 5 nodes up, 2 of 2 shards writable") {
		t.Errorf("status: %s", got)
	}
	var at survey.Location
	if err := json.Unmarshal([]byte(run("locate k --json", 0)), &at); err != nil || len(at.Followers) != 2 || at.Followers[0].Parent == nil {
		t.Errorf("locate: %v, %v", at, err)
	}
}

func TestWatchPrintsMembers(t *testing.T) {
	var out strings.Builder
	err := printEvent(&out, cascade.Event{Position: 7, Changes: []cascade.Change{
		{Kind: cascade.MembersChanged, Key: "s", Type: cascade.TypeSet, Whole: true, Members: []cascade.Member{{Name: "a"}}},
		{Kind: cascade.MembersChanged, Key: "z", Type: cascade.TypeSortedSet, Removed: []string{"b"}},
	}}, 0)
	if err != nil || out.String() != "7\tnew-set\ts\n7\tput-member\ts\ta\n7\tdel-member\tz\tb\n" {
		t.Errorf("got %q, %v", &out, err)
	}
}
