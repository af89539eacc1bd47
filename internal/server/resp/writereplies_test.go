package resp

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestPipelinedPopsStayNearTheirClient(t *testing.T) {
	const values = 80
	value := func(i int) string { return fmt.Sprint(i, strings.Repeat("v", 900_000)) }
	for name, serve := range map[string]func(*fakeCluster, testing.TB, Options) (*Server, string){
		"node": (*fakeCluster).serve, "gateway": (*fakeCluster).serveGateway,
	} {
		t.Run(name, func(t *testing.T) {
			_, addr := serve(newFake(), t, Options{Memory: 128 << 20, SpoolDir: t.TempDir(), Level: atLevel(shard.NewestLevel)})
			other, popper := dial(t, addr), dial(t, addr)
			for i := range values {
				other.send(encode("RPUSH", "jobs", value(i)))
				other.receive()
			}
			popper.send(strings.Repeat("LPOP jobs\r\n", values))
			first := popper.receive()
			other.send("LLEN jobs\r\n")
			// The sockets take the first few megabytes.
			if left, _ := strconv.Atoi(strings.TrimPrefix(other.receive(), ":")); left < values/2 {
				t.Errorf("the client has one value, and only %d of %d are left in the list", left, values)
			}
			for i, got := range append([]string{first}, popper.receiveMany(values-1)...) {
				if got != "'"+value(i)+"'" {
					t.Fatalf("reply %d is %.20q", i, got)
				}
			}
		})
	}
}
