package auth_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/auth/authtest"
)

// The account's values lie pages before its deletion, and one is in the deletion's own entry.
func TestADeletedTagsFeedGivesTheDeletionAndNoOldValue(t *testing.T) {
	c := start(t, devcluster.Options{Secure: true})
	ctx, writer := t.Context(), dial(t, c, c.ClientCredentials())
	write := func(ops ...cascade.Op) cascade.Position {
		t.Helper()
		written, err := writer.Batch(ctx, ops...)
		must(t, err)
		return written.Position
	}
	secret := []byte(strings.Repeat("secret", 100))
	first := write(cascade.PutOp("{u}name", secret))
	reader := feedReader{t, c, first - 1}
	for _, node := range c.Nodes { // So that each copy has a record of the tag from before.
		reader.expect("the Go client", reader.viaClient(node, first), "set {u}name")
	}
	write(cascade.DeleteTagOp("u"))
	for i := range 600 {
		write(cascade.PutOp(fmt.Sprint("{u}mail", i), secret))
	}
	write(cascade.DeleteOp("{u}mail0"))
	write(cascade.PutOp("{u}last", secret), cascade.DeleteTagOp("u"), cascade.PutOp("{u}reborn", nil))
	end := write(cascade.PutOp("{u}new", nil))

	want := []string{"deltag u", "set {u}reborn", "set {u}new"}
	check := func(node *devcluster.Node) {
		t.Helper()
		reader.expect("the Go client", reader.viaClient(node, end), want...)
		reader.expect("CS.CHANGES", reader.viaRedis(node, end), want...)
	}
	for _, node := range c.Nodes {
		check(node)
	}
	for _, node := range c.Nodes {
		node.Kill()
		must(t, node.Restart())
		devclustertest.WaitReady(t, c)
		check(node)
	}
	emptied := c.Nodes[len(c.Nodes)-1] // It comes back from another's log or snapshot.
	emptied.Kill()
	must(t, os.RemoveAll(emptied.Dir))
	must(t, emptied.Restart())
	devclustertest.WaitReady(t, c)
	for event, err := range dial(t, c, reader.credentials()).Watch(ctx, cascade.Feed{Tag: "u", After: reader.after}, cascade.Local(emptied.ID)) {
		if !errors.Is(err, cascade.ErrTrimmed) && (err != nil || event.Changes[0].Kind != cascade.TagDeleted) {
			t.Errorf("a refilled copy's feed begins at %d, with %v", event.Position, err)
		}
		break
	}
	if printed := reader.viaCommand("{u}new"); strings.Contains(printed, "secret") || strings.Count(printed, "\n") != len(want) {
		t.Errorf("cascade watch printed %.200s", printed)
	}
}

// feedReader reads the feed of the tag u with the read-only token.
type feedReader struct {
	t     *testing.T
	c     *devcluster.Cluster
	after cascade.Position
}

func (r feedReader) credentials() string { return r.c.Master.Client("read-only") }

func (r feedReader) expect(via string, got []string, want ...string) {
	r.t.Helper()
	if !slices.Equal(got, want) {
		r.t.Fatalf("%s gave %d changes, which begin %q; want %q", via, len(got), got[:min(len(got), 4)], want)
	}
}

// viaClient first waits until the node has applied end.
func (r feedReader) viaClient(node *devcluster.Node, end cascade.Position) (changes []string) {
	ctx, client, local := r.t.Context(), dial(r.t, r.c, r.credentials()), cascade.Local(node.ID)
	words := map[cascade.ChangeKind]string{cascade.KeyPut: "set", cascade.KeyDeleted: "del", cascade.TagDeleted: "deltag"}
	eventually(r.t, "a read of the whole feed", func() bool {
		if _, err := client.Get(ctx, "{u}", local, cascade.After(end)); err != nil {
			return false
		}
		changes = nil
		for event, err := range client.Watch(ctx, cascade.Feed{Tag: "u", After: r.after}, local) {
			for _, change := range event.Changes {
				changes = append(changes, words[change.Kind]+" "+change.Key)
			}
			if err == nil && event.Position >= end {
				return true
			}
		}
		return false
	})
	return changes
}

func (r feedReader) viaRedis(node *devcluster.Node, end cascade.Position) (changes []string) {
	conn := dialRedis(r.t, node.RESP, stockTLS(r.t, r.credentials()), authtest.Load(r.t, r.credentials()).Token())
	after := int64(r.after)
	eventually(r.t, "a read of the whole feed", func() bool {
		page, err := conn.Do(r.t.Context(), "CS.CHANGES", "TAG", "u", "AFTER", after, "LOCAL").Slice()
		if err != nil {
			return false
		}
		for _, change := range page[0].([]any) {
			changes = append(changes, fmt.Sprintf("%s %s", change.([]any)[1:3]...))
		}
		after = page[2].(int64)
		return after >= int64(end)
	})
	return changes
}

// viaCommand returns what is printed up to the line that has a key.
func (r feedReader) viaCommand(lastKey string) (printed string) {
	ctx, stop := context.WithTimeout(r.t.Context(), patience)
	cmd := exec.CommandContext(ctx, devclustertest.Binary(r.t), "watch", "u", "--after", strconv.FormatUint(uint64(r.after), 10),
		"--addr", r.c.Addr(), "--credentials", r.credentials())
	out, err := cmd.StdoutPipe()
	must(r.t, err)
	must(r.t, cmd.Start())
	defer func() { stop(); _ = cmd.Wait() }()
	for lines := bufio.NewScanner(out); !strings.Contains(printed, lastKey) && lines.Scan(); {
		printed += lines.Text() + "\n"
	}
	return printed
}
