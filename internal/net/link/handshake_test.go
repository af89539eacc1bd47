package link

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func expectRefusal(t *testing.T, addr string, o ClientOptions, want string) {
	t.Helper()
	_, _, err := DialClient(t.Context(), addr, o)
	if refused, ok := asRefusal(err); !ok || !strings.Contains(refused.Reason, want) {
		t.Fatalf("got %v, want a refusal with %q", err, want)
	}
}

func TestClientIsWelcomedOrToldWhyNot(t *testing.T) {
	n := newTestNet(t)
	n.wan = twoRegions(60, 0)
	node := n.start("a", "east", func(o *Options) {
		o.MaxClients = 1
	})
	expectRefusal(t, node.addr, ClientOptions{Cluster: "c2"}, `cluster "c1", not "c2"`)
	expectRefusal(t, node.addr, ClientOptions{Node: "b"}, `node "a", not "b"`)
	if _, _, err := (ClientOptions{}).dialer(node.addr, "other").dial(t.Context()); !strings.Contains(fmt.Sprint(err), "no connections of kind") {
		t.Errorf("an unknown kind got %v", err)
	}

	c, welcome, err := DialClient(t.Context(), node.addr, ClientOptions{Region: "west"})
	must(t, err)
	defer c.Close()
	if want := (Welcome{Cluster: "c1", Node: "a", Region: "east", Version: wire.Spoken().Newest, Clock: welcome.Clock, Level: shard.NewestLevel, Asked: welcome.Asked}); welcome != want || welcome.Clock == 0 {
		t.Fatalf("got %v, want %v", welcome, want)
	}
	start := time.Now()
	must(t, c.Send([]byte("x")))
	if _, err := c.ReadFrame(); err != nil || time.Since(start) < 60*time.Millisecond {
		t.Fatalf("a far client's round trip took %v, with error %v", time.Since(start), err)
	}
	expectRefusal(t, node.addr, ClientOptions{}, reasonFull)
	exchange(t, n.start("b", "east"), node, wire.Control) // Clients do not crowd out peers.
}

func TestTheHighestCommonVersionIsChosen(t *testing.T) {
	n := newTestNet(t)
	n.tuning.speaks = wire.Versions{Oldest: 3, Newest: 5}
	node := n.start("a", "east", func(o *Options) {
		o.Client = func(c *Conn, h Hello) { c.SendLast([]byte{byte(h.Version)}) }
	})
	for offer, want := range map[wire.Versions]string{
		{Oldest: 1, Newest: 3}: "3",
		{Oldest: 4, Newest: 4}: "4",
		{Oldest: 1, Newest: 9}: "5",
		{Oldest: 5, Newest: 9}: "5",
		{Oldest: 1, Newest: 2}: "node a speaks 3 to 5, and the caller 1 to 2; upgrade the caller",
		{Oldest: 6, Newest: 6}: "node a speaks 3 to 5, and the caller 6; upgrade the node",
		{Oldest: 5, Newest: 3}: "no wire version in common",
	} {
		d := ClientOptions{}.dialer(node.addr, KindClient)
		d.hello.Speaks = offer
		nc, welcome, err := d.dial(t.Context())
		if err != nil {
			if _, refused := asRefusal(err); !refused || len(want) == 1 || !strings.Contains(err.Error(), want) {
				t.Errorf("offering %v gave %v, want %s", offer, err, want)
			}
			continue
		}
		c := NewConn(nc)
		told, err := c.ReadFrame()
		must(t, err)
		if c.Close(); fmt.Sprint(welcome.Version) != want || fmt.Sprint(told[0]) != want {
			t.Errorf("offering %v gave %d at the caller and %d at the node, want %s", offer, welcome.Version, told[0], want)
		}
	}
	n.tuning.speaks = wire.Versions{Oldest: 5, Newest: 6}
	newer := n.start("b", "east")
	exchange(t, newer, node, wire.Live)
	exchange(t, node, newer, wire.Live)
}

func TestAVersionThatWasNotOfferedIsRefused(t *testing.T) {
	listener := listen(t)
	go func() {
		if nc, err := listener.Accept(); err == nil {
			defer nc.Close()
			_, _ = readGreeting[Hello](nc)
			_ = writeGreeting(nc, Welcome{Version: wire.Spoken().Newest + 1})
		}
	}()
	expectRefusal(t, listener.Addr().String(), ClientOptions{}, "the node chose wire version")
}

func TestOtherProtocolsGetOneLine(t *testing.T) {
	n := newTestNet(t)
	n.tuning.helloTimeout = 500 * time.Millisecond
	node := n.start("a", "east")
	for input, want := range map[string]string{
		"GET / HTTP/1.1\r\n\r\n":       "not Cascade",
		"PING\n":                       "not Cascade",
		magic + "\x00\x63\x00\x00":     "format 99",
		magic + "\x00\x01\xff\xff":     "over the limit",
		magic + "\x00\x01\x00\x01{":    "malformed",
		magic + "\x00\x01\x00\x02{}":   "no wire version in common",
		magic + "\x00\x01\x00\x09{\"k": "", // Never finished, so it times out.
	} {
		c, err := net.Dial("tcp", node.addr)
		must(t, err)
		must(t, c.SetDeadline(time.Now().Add(patience)))
		_, err = c.Write([]byte(input))
		must(t, err)
		reply, err := io.ReadAll(c)
		must(t, err)
		c.Close()
		got := string(reply)
		oneLine := strings.HasPrefix(got, "-ERR ") && strings.Count(got, "\n") == 1
		if !strings.Contains(got, want) || oneLine != (want != "") {
			t.Errorf("%q got %q, want %q", input, got, want)
		}
	}
}

func FuzzGreeting(f *testing.F) {
	var seed bytes.Buffer
	must(f, writeGreeting(&seed, Hello{Kind: KindPeer, Cluster: "c1", Node: "b", To: "a", Lane: wire.Bulk}))
	f.Add(seed.Bytes())
	f.Add([]byte("-ERR no\x1b\r\n"))
	node := newTestNet(f).start("a", "east")
	f.Fuzz(func(t *testing.T, input []byte) {
		if h, err := readGreeting[Hello](bytes.NewReader(input)); err == nil && node.admit(h) == nil {
			node.placesFor(h).give()
			if h.Lane >= wire.Lanes || h.Kind != KindClient && (h.Cluster != "c1" || h.To != "a") {
				t.Fatalf("admitted %+v", h)
			}
		}
		_, err := readWelcome(bytes.NewReader(input))
		if refused, ok := asRefusal(err); ok && strings.ContainsAny(refused.Reason, "\n\x1b") {
			t.Fatalf("reason %q is not one plain line", refused.Reason)
		}
	})
}

func TestACallerBelowTheOldestLevelIsRefused(t *testing.T) {
	node := newTestNet(t).start("a", "east", func(o *Options) { o.Client = func(*Conn, Hello) {} })
	for level, want := range map[shard.Level]bool{0: false, shard.OldestLevel - 1: false, shard.OldestLevel: true} {
		hello := Hello{Kind: KindClient, Speaks: wire.Spoken(), Level: level}
		for _, err := range []error{node.admit(hello), Gateway{}.admit(&hello)} {
			if admitted := err == nil; admitted != want || !admitted && !strings.Contains(err.Error(), "upgrade the caller") {
				t.Errorf("a caller of level %d got %v", level, err)
			}
		}
	}
}
