package migrate

import (
	"strconv"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/admin/rdb"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

func startCluster(t *testing.T) (addr string) {
	return devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1}).Addr()
}

func dial(t *testing.T, addr string) *cascade.Client {
	client, err := cascade.Dial(t.Context(), addr, cascade.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })
	return client
}

func write(t *testing.T, client *cascade.Client, lines ...string) {
	t.Helper()
	for _, line := range lines {
		if _, err := client.Batch(t.Context(), cascade.CommandOp(strings.Fields(line))); err != nil {
			t.Fatal(err)
		}
	}
}

func TestTheCheckComparesTheDeadlinesOfFields(t *testing.T) {
	t.Parallel()
	client := dial(t, startCluster(t))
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

// One cluster is the source, and then the target.
func TestTheCheckOfACascadeExcusesOnlyTheFieldsThatAreDue(t *testing.T) {
	t.Parallel()
	client := dial(t, startCluster(t))
	const deadline, timed = 4102444800000, "HSETEX h PXAT 4102444800000 FIELDS 1 timed 1"
	makeHash := []string{timed, "HSET h plain 1 large " + strings.Repeat("x", batchBytes)}
	write(t, client, makeHash...)
	e, err := expectAsIn(t.Context(), client, "h")
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		change string
		now    shard.WallTime
		met    bool
	}{
		{timed, deadline - 60_000, true},
		{"HDEL h timed", deadline, true},
		{"HDEL h timed", deadline - 60_000, false},
		{"HSET h timed 1", deadline - 60_000, false},
		{"HDEL h plain", deadline, false},
		{"HSET h plain 2", deadline, false},
	} {
		write(t, client, append(makeHash, test.change)...)
		if met, err := e.metBy(t.Context(), client, func() shard.WallTime { return test.now }); err != nil || met != test.met {
			t.Errorf("after %s, the check at %d gave %v: %v", test.change, test.now, met, err)
		}
	}
}

func TestTheCheckOfATrimmedStreamComparesWhatItsSourceKeeps(t *testing.T) {
	t.Parallel()
	client := dial(t, startCluster(t))
	write(t, client, "XADD s MAXLEN 0 5-0 f v")
	const footer = "\x0a\x00\x00\x00\x00\x00\x00\x00\x00\x00"
	for name, test := range map[string]struct {
		dump string // Of a stream without entries or groups.
		met  bool
	}{
		"Redis 6":                      {"\x0f\x00\x00\x05\x00\x00", true},
		"Redis 6 with another last id": {"\x0f\x00\x00\x06\x00\x00", false},
		"Redis 7":                      {"\x13\x00\x00\x05\x00\x00\x00\x00\x00\x01\x00", true},
		"Redis 7 with another count":   {"\x13\x00\x00\x05\x00\x00\x00\x00\x00\x02\x00", false},
	} {
		var met bool
		err := rdb.ReadDump(&rdb.Key{Name: []byte("s")}, []byte(test.dump+footer), func(key *rdb.Key) (err error) {
			met, err = expect(key).metBy(t.Context(), client, clock.Wall)
			return err
		})
		if err != nil || met != test.met {
			t.Errorf("from %s, the check gave %v: %v", name, met, err)
		}
	}
}

// Valkey's COPY of a hash whose fields have all expired leaves a hash without fields.
func TestTheCheckTakesAHashWithoutFieldsForAnAbsentKey(t *testing.T) {
	t.Parallel()
	client := dial(t, startCluster(t))
	write(t, client, "HSET filled f 1", "SADD set m")
	for key, want := range map[string]bool{"absent": true, "filled": false, "set": false} {
		e := expectation{key: key, digest: digest{holds: shard.TypeHash}}
		if met, err := e.metBy(t.Context(), client, clock.Wall); err != nil || met != want {
			t.Errorf("for the key %q, the check gave %v: %v", key, met, err)
		}
	}
}
