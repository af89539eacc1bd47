package migrate

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestWhichCommandsAreRepeated(t *testing.T) {
	kinds := map[shard.OpKind]string{
		shard.OpPut: "put", shard.OpDelete: "delete", shard.OpIncrement: "add", shard.OpExpire: "expire", shard.OpCheck: "check", shard.OpCommand: "command",
	}
	describe := func(line string) string {
		var all []string
		for _, op := range translate(strings.Fields(line)[0], bytes.Fields([]byte(line))) {
			if op.Kind != shard.OpCheck && op.If != shard.Always {
				t.Errorf("%s has kept a condition", line)
			}
			all = append(all, strings.TrimSuffix(fmt.Sprint(kinds[op.Kind], " ", op.Number), " 0"))
		}
		return strings.Join(all, ", ")
	}
	for line, want := range map[string]string{
		"set k v nx get pxat 7":           "put 7",
		"set k v keepttl":                 "check, put",
		"set k v ex 7":                    "",
		"set k v ifeq w":                  "",
		"msetnx a 1 b 2":                  "put, put",
		"unlink a b":                      "delete, delete",
		"decrby k 7":                      "check, add -7",
		"pexpireat k 7 gt":                "check, expire 7",
		"expire k 7":                      "",
		"append k v":                      "check, command",
		"hset h a 1":                      "check, command",
		"hincrbyfloat h a 1":              "",
		"smove a b m":                     "check, command, check, command",
		"hsetex h KEEPTTL FIELDS 1 a 1.5": "check, command",
		"hsetex h PXAT 7 FIELDS 1 a 1":    "check, command",
		"hsetex h PX 7 FIELDS 1 a 1":      "",
		"hpexpireat h 7 FIELDS 1 a":       "check, command",
		"hexpire h 7 FIELDS 1 a":          "",
		"rename a b":                      "",
	} {
		if got := describe(line); got != want {
			t.Errorf("%s becomes %q, want %q", line, got, want)
		}
	}
}
