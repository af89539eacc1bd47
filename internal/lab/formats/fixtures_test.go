package formats

import (
	"archive/zip"
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/admin/rescue"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
)

const (
	patience = time.Minute
	advice   = "go generate ./internal/lab/formats"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func dial(t *testing.T, c *devcluster.Cluster) *cascade.Client {
	client, err := cascade.Dial(t.Context(), c.Addr(), cascade.Options{})
	must(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func run(t *testing.T, c *devcluster.Cluster, args ...string) string {
	t.Helper()
	out, err := exec.CommandContext(t.Context(), c.Nodes[0].Argv[0], append(args, "--addr", c.Addr())...).CombinedOutput()
	if err != nil {
		t.Fatalf("cascade %s: %v\n%s", args[0], err, out)
	}
	return string(out)
}

// eachFixture unpacks each fixture for a test of its own.
func eachFixture(t *testing.T, test func(t *testing.T, dir string, rows []row)) {
	t.Parallel()
	if _, err := os.Stat(present); err != nil {
		t.Fatalf("%v; keep the other fixtures, and add this one with: %s", err, advice)
	}
	paths, err := filepath.Glob("testdata/*.zip")
	must(t, err)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Cleanup(func() {
				if t.Failed() && path == present {
					t.Logf("If a format has changed, raise its number and go on reading the old one. Only if it was never released: %s", advice)
				}
			})
			archive, err := zip.OpenReader(path)
			must(t, err)
			defer archive.Close()
			dir := t.TempDir()
			must(t, os.CopyFS(dir, archive))
			var rows []row
			readJSON(t, filepath.Join(dir, rowsName), &rows)
			test(t, dir, rows)
		})
	}
}

// wantRows checks that every node holds the rows, and that the cluster holds no others.
func wantRows(t *testing.T, c *devcluster.Cluster, rows []row, sameVersions bool) {
	client, existing := dial(t, c), 0
	for _, want := range rows {
		if want.Version != 0 {
			existing++
		}
		for _, n := range c.Nodes {
			session := client.In(want.Database)
			get, there := session.Get, []cascade.ReadOption{cascade.Local(n.ID), cascade.MaxAge(0)}
			if want.Type != cascade.TypeString {
				get = session.Type
				wantMembers(t, session, want, there)
				wantDeadlines(t, session, want, there)
			}
			got, err := get(t.Context(), string(want.Key), there...)
			must(t, err)
			if got.Type != want.Type || !bytes.Equal(got.Value, want.Value) || !got.ExpiresAt.Equal(want.ExpiresAt) ||
				got.Exists() != (want.Version != 0) || sameVersions && got.Version != want.Version {
				t.Errorf("%s has %q at version %d as %.30q until %v; want version %d, %.30q until %v",
					n.ID, want.Key, got.Version, got.Value, got.ExpiresAt, want.Version, want.Value, want.ExpiresAt)
			}
		}
	}
	if exported := len(slices.Compact(exportedKey.FindAllString(run(t, c, "export"), -1))); exported != existing || existing == 0 {
		t.Errorf("the cluster has %d rows, want %d", exported, existing)
	}
}

// exportedKey matches the start of a line of an export. A collection may take several lines.
var exportedKey = regexp.MustCompile(`(?m)^\{("database":\d+,)?"key\w*":"[^"]*"`)

// wantMembers reads a collection by its names, and a sorted set by its scores too, which are stored apart.
func wantMembers(t *testing.T, client *cascade.Session, want row, there []cascade.ReadOption) {
	var got []cascade.Member
	for member, err := range client.Members(t.Context(), string(want.Key), there...) {
		must(t, err)
		got = append(got, member)
	}
	if want.Type != cascade.TypeList {
		slices.SortFunc(got, func(a, b cascade.Member) int { return strings.Compare(a.Name, b.Name) })
	}
	if fmt.Sprint(got) != fmt.Sprint(want.Members) {
		t.Errorf("%q has the members %v, want %v", want.Key, got, want.Members)
	}
	if want.Type != cascade.TypeSortedSet {
		return
	}
	ranked, err := client.ZRange(t.Context(), string(want.Key), cascade.ByRank(0, -1), there...)
	must(t, err)
	if !slices.EqualFunc(ranked.Value, want.Members, func(a cascade.Scored, b cascade.Member) bool { return a.Member == b.Name && a.Score == b.Score }) {
		t.Errorf("%q is in the order %v, want %v", want.Key, ranked.Value, want.Members)
	}
}

func wantDeadlines(t *testing.T, session *cascade.Session, want row, there []cascade.ReadOption) {
	if want.Deadlines == nil {
		return
	}
	query := []string{"HPEXPIRETIME", string(want.Key), "FIELDS", fmt.Sprint(len(want.Members))}
	for _, m := range want.Members {
		query = append(query, m.Name)
	}
	got, err := session.Query(t.Context(), query, there...)
	must(t, err)
	if !slices.Equal(got.Value.Strings(), want.Deadlines) {
		t.Errorf("the fields of %q end at %v, want %v", want.Key, got.Value.Strings(), want.Deadlines)
	}
}

// has reports that a fixture holds a file or folder, which the oldest do not.
func has(dir, name string) bool {
	_, err := os.Stat(filepath.Join(dir, name))
	return err == nil
}

func homeTag(t *testing.T, client *cascade.Client) string {
	tag, err := client.Tag(t.Context(), homeRegion, homedUser)
	must(t, err)
	return tag
}

// wantHome checks that a user has the tag that the fixture's cluster gave her.
func wantHome(t *testing.T, c *devcluster.Cluster, dir string) {
	if !has(dir, homeName) {
		return
	}
	var want string
	readJSON(t, filepath.Join(dir, homeName), &want)
	if got := homeTag(t, dial(t, c)); got != want {
		t.Errorf("the home gives the tag %s, want %s", got, want)
	}
}

// wantReplies repeats the fixture's writes that have replies.
func wantReplies(t *testing.T, client *cascade.Client, dir string) {
	if !has(dir, repliesName) {
		return
	}
	var all []answered
	readJSON(t, filepath.Join(dir, repliesName), &all)
	for _, want := range all {
		got, err := client.Batch(t.Context(), cascade.CommandOp(want.Command, cascade.RequestID(want.ID)))
		must(t, err)
		if len(got.Replies) != 1 || !slices.Equal(got.Replies[0].Strings(), want.Reply) {
			t.Errorf("a repeat of %v got %q, want %q", want.Command, got.Replies, want.Reply)
		}
	}
}

// adopt starts a cluster from a copy of its folder, which takes a recovery.
func adopt(t *testing.T, dir string) *devcluster.Cluster {
	c, err := devcluster.Start(t.Context(), devcluster.Options{Binary: devclustertest.Binary(t), Dir: dir})
	must(t, err)
	t.Cleanup(c.Stop)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	for recovered := 0; recovered < c.Spec.Shards; { // It is repeated while nodes are starting.
		outcome, err := rescue.Run(ctx, rescue.Options{Control: c.ControlAddrs, Confirmed: true, Wait: patience, Out: t.Output()})
		must(t, c.Crashes())
		if recovered += outcome.Proposed; ctx.Err() != nil {
			t.Fatalf("recovered %d shards: %v", recovered, err)
		}
	}
	devclustertest.WaitReady(t, c)
	return c
}

func TestEveryFolderOpensWithItsDataWhole(t *testing.T) {
	eachFixture(t, func(t *testing.T, dir string, rows []row) {
		c := adopt(t, filepath.Join(dir, clusterName))
		client := dial(t, c)
		for _, id := range []string{"round1", "round2"} { // Remembered, so they count no second time.
			_, _, err := client.Increment(t.Context(), counterKey, 1, cascade.RequestID(id))
			must(t, err)
		}
		wantReplies(t, client, dir)
		wantRows(t, c, rows, true)
		wantHome(t, c, dir)
		for _, n := range c.Nodes {
			if log, err := os.ReadFile(n.Log); err != nil || bytes.Contains(log, []byte("repairing damage")) {
				t.Errorf("%s did not read its own folder (%v):\n%s", n.ID, err, log)
			}
		}
	})
}

func wantRestored(t *testing.T, dir, name string, rows []row) {
	c := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 3})
	run(t, c, "restore", filepath.Join(dir, name))
	wantRows(t, c, rows, false)
	wantHome(t, c, dir)
}

func TestEveryBackupRestores(t *testing.T) {
	eachFixture(t, func(t *testing.T, dir string, rows []row) { wantRestored(t, dir, backupName, rows) })
}

func TestEveryArchiveRestores(t *testing.T) {
	eachFixture(t, func(t *testing.T, dir string, rows []row) {
		if has(dir, archiveName) {
			wantRestored(t, dir, archiveName, rows)
		}
	})
}
