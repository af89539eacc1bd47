package command

import (
	"slices"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

// A run of commands on one row logs only its last effect, which must then have any value that an earlier one gave.
func TestAnEntryOmitsOnlyAValueThatTheKeyHadBefore(t *testing.T) {
	old, next := strings.Repeat("a", 2000), strings.Repeat("b", 2000)
	for script, want := range map[string]string{
		"EXPIRE k 100":                      "",
		"GETEX k EX 100;PERSIST k":          "",
		"SET k " + next + ";EXPIRE k 100":   next,
		"APPEND k b;EXPIRE k 100;PERSIST k": old + "b",
		"EXPIRE k 100;APPEND k b":           old + "b",
	} {
		var ops []shard.Op
		for line := range strings.SplitSeq(script, ";") {
			ops = append(ops, opOf(t, line))
		}
		effects, _ := Evaluate(ops, func([]byte) shard.Row { return shard.Row{Value: []byte(old), Version: 1} }, 2, now)
		logged := slices.Collect(shard.Draft{Level: shard.Level5, Effects: effects}.After(shard.Point{}).Effects())
		if len(logged) != 1 || string(logged[0].Value) != want || (logged[0].Kind == shard.SetExpiry) != (want == "") {
			t.Errorf("%.30s logs %.80v", script, logged)
		}
	}
}
