package migrate_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/shard"
)

// changeLine is a line of `cascade changes`, or of an export. A field that it lacks fails the test.
type changeLine struct {
	Shard     shard.ID
	Position  shard.Position
	TimeMS    int64 `json:"time_ms"`
	Initial   bool
	Expired   bool
	Op        string
	Database  int
	Key       string
	Value     string
	ExpiresAt int64 `json:"expires_at_ms"`
	Type      string
	Continues bool
	Members   []map[string]any
	Removed   []map[string]any
}

func parseChanges(t testing.TB, text []byte) (lines []changeLine) {
	for text := range bytes.Lines(text) {
		if !json.Valid(text) { // A kill may cut one short.
			continue
		}
		decoder, line := json.NewDecoder(bytes.NewReader(text)), changeLine{}
		decoder.DisallowUnknownFields()
		must(t, decoder.Decode(&line))
		lines = append(lines, line)
	}
	return lines
}

type keyName struct {
	database int
	key      string
}

type keyState struct {
	kind, value string
	expiresAt   int64
	members     map[string]string
}

// dataSet is a consumer's copy, kept as docs/changes.md says.
type dataSet map[keyName]keyState

func dataOf(t testing.TB, lines []changeLine) dataSet {
	data := dataSet{}
	for _, line := range lines {
		name := keyName{line.Database, line.Key}
		switch state := data[name]; line.Op {
		case "", "set", "members":
			data[name] = state.after(line)
		case "expire":
			state.expiresAt = line.ExpiresAt
			data[name] = state
		case "del":
			delete(data, name)
		case "deltag", "flushdb":
			maps.DeleteFunc(data, func(n keyName, _ keyState) bool {
				return n.database == line.Database && (line.Op == "flushdb" || string(shard.Tag([]byte(n.key))) == line.Key)
			})
		default:
			t.Fatalf("a line has the op %q", line.Op)
		}
	}
	return data
}

func (s keyState) after(line changeLine) keyState {
	if !line.Continues || s.members == nil {
		s.members = map[string]string{}
	}
	s.kind, s.value, s.expiresAt = line.Type, line.Value, line.ExpiresAt
	for _, m := range line.Removed {
		delete(s.members, fmt.Sprint(m["name"], m["place"]))
	}
	for _, m := range line.Members {
		s.members[fmt.Sprint(m["name"], m["place"])] = fmt.Sprint(m)
	}
	return s
}

// differenceFrom returns nil if two are equal.
func (d dataSet) differenceFrom(want dataSet) error {
	for name, state := range want {
		if !reflect.DeepEqual(d[name], state) {
			return fmt.Errorf("%v is %.300s, and not %.300s", name, fmt.Sprint(d[name]), fmt.Sprint(state))
		}
	}
	if len(d) != len(want) {
		return fmt.Errorf("there are %d keys, and not %d", len(d), len(want))
	}
	return nil
}

func (c target) command(t testing.TB, args ...string) *exec.Cmd {
	return exec.CommandContext(t.Context(), devclustertest.Binary(t), append(args, "--addr", strings.Join(c.Addrs(), ","))...)
}

func (c target) export(t testing.TB) dataSet {
	text, err := c.command(t, "export").Output()
	must(t, err)
	return dataOf(t, parseChanges(t, text))
}

// consumer runs `cascade changes --from-start` into one file, with one checkpoint.
type consumer struct {
	t       testing.TB
	cluster target
	dir     string
	run     *exec.Cmd
}

func (c *consumer) start() {
	out, err := os.OpenFile(filepath.Join(c.dir, "out"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	must(c.t, err)
	defer out.Close()
	c.run = c.cluster.command(c.t, "changes", "--from-start", "--checkpoint", filepath.Join(c.dir, "checkpoint"))
	c.run.Stdout, c.run.Stderr = out, c.t.Output()
	must(c.t, c.run.Start())
}

func (c *consumer) kill() {
	_ = c.run.Process.Kill()
	_ = c.run.Wait()
}

func (c *consumer) lines() []changeLine {
	text, err := os.ReadFile(filepath.Join(c.dir, "out"))
	must(c.t, err)
	return parseChanges(c.t, text)
}
