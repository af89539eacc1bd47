package migrate

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"testing"
)

// nodeThatSees is a source that answers every command as CLUSTER NODES.
func nodeThatSees(t *testing.T, nodes string) *caller {
	near, far := net.Pipe()
	t.Cleanup(func() { _ = near.Close() })
	go func() {
		for in := bufio.NewReader(far); ; {
			if _, err := readValue(in); err != nil {
				return
			}
			fmt.Fprintf(far, "$%d\r\n%s\r\n", len(nodes), nodes)
		}
	}()
	return &caller{conn: &conn{Conn: near, in: bufio.NewReader(near)}}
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
