package migrate

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"testing"
)

// sourceThat answers each command as it is told.
func sourceThat(t *testing.T, answer func(name string) string) *caller {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for far, err := listener.Accept(); err == nil; far, err = listener.Accept() {
			in := bufio.NewReader(far)
			for command, err := readValue(in); err == nil; command, err = readValue(in) {
				fmt.Fprint(far, answer(string(command.at(0).text)), "\r\n")
			}
			_ = far.Close()
		}
	}()
	return &caller{Server: Server{Addr: listener.Addr().String()}}
}

// nodeThatSees is a source that answers every command as CLUSTER NODES.
func nodeThatSees(t *testing.T, nodes string) *caller {
	return sourceThat(t, func(string) string { return fmt.Sprintf("$%d\r\n%s", len(nodes), nodes) })
}

// It answers as a Redis 7.2 does whose memory and disk are full. A write comes between the first replies.
func TestAFullSourceIsReadWithoutATransaction(t *testing.T) {
	at := 0
	f := newJob(Options{}, 1).newFollower(primary{Server: sourceThat(t, func(name string) string {
		switch name {
		case "PING":
			return "-MISCONF the last save failed"
		case "EXEC":
			return "-OOM command not allowed"
		case "TYPE":
			return "+string"
		case "ROLE":
			at = min(at+1, 2)
			return fmt.Sprint("*2\r\n+master\r\n:", at)
		}
		return fmt.Sprint("+at ", at)
	}).Server})
	var got dump
	err := f.eachDump(t.Context(), []string{"key"}, func(d *dump) error { got = *d; return nil })
	if err != nil || got.at != 2 || string(got.payload) != "at 2" {
		t.Errorf("got %q for offset %d: %v", got.payload, got.at, err)
	}
}

// A primary that is cut off from its cluster does not know that it has been replaced. Only the others do.
func TestAFailoverOfAnotherNodeEndsAnImport(t *testing.T) {
	const (
		self = "a 127.0.0.1:1@11 myself,master - 0 0 1 connected 0-8191\n"
		peer = "b 127.0.0.1:2@12 master - 0 0 2 connected 8192-16383\nc 127.0.0.1:3@13 slave b 0 0 2 connected\n"
		heir = "b 127.0.0.1:2@12 master,fail - 0 0 2 disconnected\nc 127.0.0.1:3@13 master - 0 0 3 connected 8192-16383\n"
	)
	primaries, err := nodeThatSees(t, self+peer).clusterNodes(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	for nodes, want := range map[string]error{peer + self: nil, self + heir: errResharded} {
		if err := nodeThatSees(t, nodes).checkSlots(t.Context(), primaries[0].slots); !errors.Is(err, want) {
			t.Errorf("got %v, want %v, for\n%s", err, want, nodes)
		}
	}
}

func TestTheImportHangsUpOnlyIfItWouldStandInForAReplica(t *testing.T) {
	for name, c := range map[string]struct {
		needed, counted, replicasLag, ownLag int
		want                                 error
	}{
		"all is well":          {1, 2, 0, 0, nil},
		"the replica is late":  {1, 1, 13, 0, errTooFewReplicas},
		"the import is late":   {1, 1, 0, 13, nil},
		"it has just woken":    {1, 1, 0, 0, nil},
		"the source is fenced": {99, 2, 0, 0, nil},
	} {
		g := guard{source: *sourceThat(t, func(command string) string {
			if command == "CONFIG" {
				return fmt.Sprint("*2\r\n+name\r\n+", c.needed)
			}
			info := fmt.Sprintf("role:master\r\nconnected_slaves:2\r\nmin_slaves_good_slaves:%d\r\n"+
				"slave0:port=1,state=online,lag=%d\r\nslave1:port=0,state=online,lag=%d", c.counted, c.replicasLag, c.ownLag)
			return fmt.Sprintf("$%d\r\n%s", len(info), info)
		})}
		if err := g.check(t.Context()); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
