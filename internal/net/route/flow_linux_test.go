package route

import (
	"net"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// slowPiece crosses a slow link every 50 ms, so the largest value takes longer than maxSilence.
const slowPiece = 10 << 10

func trickle(to, from net.Conn) {
	defer to.Close()
	for piece := make([]byte, slowPiece); ; time.Sleep(50 * time.Millisecond) {
		n, err := from.Read(piece)
		if _, failed := to.Write(piece[:n]); err != nil || failed != nil {
			return
		}
	}
}

// slowLinkTo returns the address of a relay whose buffers are small, as a link's are.
func slowLinkTo(t *testing.T, addr string) string {
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) {
			_ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, slowPiece)
			_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1400)
		})
	}}
	listener, err := config.Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			if node, err := net.Dial("tcp", addr); err == nil {
				go trickle(node, client)
				go trickle(client, node)
			}
		}
	}()
	return listener.Addr().String()
}

func TestBytesThatFlowAreNotSilence(t *testing.T) {
	t.Parallel()
	upload, download := put("k"), get("k")
	upload.Write.Ops[0].Value = make([]byte, shard.MaxValueBytes)
	for name, req := range map[string]*wire.Request{"upload": upload, "download": download} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFakeCluster(t)
			plan := Plan{}
			if req == download {
				plan.Node = "n7"
				f.nodes[7].behave(func(_ *wire.Request, response *wire.Response) bool {
					response.Rows = []shard.Row{{Value: make([]byte, shard.MaxValueBytes)}}
					return true
				})
			}
			far := *f.layout.Load()
			far.Nodes = slices.Clone(far.Nodes)
			for i := range far.Nodes {
				far.Nodes[i].Addr = slowLinkTo(t, far.Nodes[i].Addr)
			}
			r := New(&far, Options{Region: "near"})
			defer r.Close()
			must(t, r, put("k")) // The forwarder connects.
			if err := r.Do(t.Context(), req, plan).Err; err != nil {
				t.Fatal(err)
			}
			if seen := f.nodes[0].seen(); slices.ContainsFunc(seen, func(w shard.Write) bool { return w.Repeat }) {
				t.Errorf("the write was sent again: %v", seen)
			}
		})
	}
}
