package bench

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/lab/respclient"
	"github.com/cascade-kv/cascade/internal/net/auth"
)

func TestABurstThroughRESPPassesTheSameChecks(t *testing.T) {
	c, opts := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 2, Secure: true}), crowdLoad(Murmur)
	credentials, err := auth.Load(c.ClientCredentials())
	if err != nil {
		t.Fatal(err)
	}
	opts.Credentials, opts.Duration, opts.WriteRate, opts.ReadRate = credentials, 4*time.Second, 15, 15
	opts.Burst = Burst{WriteRate: 135, ReadRate: 670, At: time.Second, For: 3 * time.Second, RESP: true}
	m, err := RunTimeline(t.Context(), c.Addr(), opts, opts.Burst.At)
	if err != nil {
		t.Fatal(err)
	}
	if r := m.Stages[len(m.Stages)-1]; !m.Passed || r.Writes.Answered < 200 || r.Reads.Answered < 1000 {
		t.Fatalf("%d writes and %d reads, with problems %q and failures %v", r.Writes.Answered, r.Reads.Answered, r.Problems, r.Failures)
	}
}

func TestRepliesAreFlattened(t *testing.T) {
	for reply, want := range map[string]string{
		"*2\r\n*2\r\n$1\r\na\r\n$-1\r\n:7\r\n": `["a" "" "7"] <nil>`,
		"-OVERLOADED wait\r\n":                 "[] OVERLOADED wait",
		"-NEW word\r\n":                        "[] UNKNOWN NEW word",
		"$9999999999\r\n":                      `[] not RESP2: "$9999999999\r\n"`,
		"\n":                                   `[] not RESP2: "\n"`,
		"*2\r\n:1\r\n":                         `["1"] EOF`,
	} {
		fields, err := readReply(respclient.NewReader(strings.NewReader(reply)), nil)
		if got := fmt.Sprintf("%q %v", fields, err); got != want {
			t.Errorf("%q: got %s, want %s", reply, got, want)
		}
	}
}
