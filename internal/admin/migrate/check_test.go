package migrate

import (
	"strconv"
	"testing"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

func TestTheCheckComparesTheDeadlinesOfFields(t *testing.T) {
	t.Parallel()
	client, err := cascade.Dial(t.Context(), devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1}).Addr(), cascade.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	const deadline = 4102444800000
	e := expectation{key: "h", digest: digest{holds: shard.TypeHash}}
	e.addMember(command.Member{Name: []byte("f"), Value: []byte("1"), ExpiresAt: deadline})
	for name, test := range map[string]struct {
		write []string
		met   bool
	}{
		"the same": {[]string{"HSETEX", "h", "PXAT", strconv.Itoa(deadline), "FIELDS", "1", "f", "1"}, true},
		"another":  {[]string{"HSETEX", "h", "PXAT", strconv.Itoa(deadline + 60_000), "FIELDS", "1", "f", "1"}, false},
		"none":     {[]string{"HSET", "h", "f", "1"}, false},
	} {
		if _, err := client.Batch(t.Context(), cascade.CommandOp(test.write)); err != nil {
			t.Fatal(err)
		}
		if met, err := e.metBy(t.Context(), client, clock.Wall); err != nil || met != test.met {
			t.Errorf("with %s deadline, the check gave %v: %v", name, met, err)
		}
	}
}
