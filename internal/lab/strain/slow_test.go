//go:build faults

package strain

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	slowClients  = 500
	slowMemory   = 256 << 20
	promptCalls  = 20
	burstClients = 1000
)

// dawdle sends input at once, and then reads a little every so often until the test ends.
func dawdle(t *testing.T, addr string, input []byte) {
	conn, err := net.Dial("tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	_ = conn.(*net.TCPConn).SetReadBuffer(16 << 10)
	go func() { _, _ = conn.Write(input) }()
	go func() {
		for little := make([]byte, 1024); err == nil; time.Sleep(100 * time.Millisecond) {
			_, err = conn.Read(little)
		}
	}()
}

// wantServed calls serve for a while, and then checks the memory of a node.
func (r *rig) wantServed(n *devcluster.Node, serve func() error) {
	var took []time.Duration
	for range promptCalls {
		began := time.Now()
		r.must(serve())
		took = append(took, time.Since(began))
	}
	slices.Sort(took)
	r.t.Logf("another client's median was %v, and its worst %v", took[len(took)/2], took[len(took)-1])
	r.wantWithinMemory(n)
}

// wantWithinMemory checks the most memory that a node has had, and returns it.
func (r *rig) wantWithinMemory(n *devcluster.Node) uint64 {
	most := r.mostResident(n.Process)
	if most > slowMemory*5/4 {
		r.t.Errorf("%s had %d MiB resident", n.Name, most>>20)
	}
	return most
}

// mostResident returns the most bytes that a process has had, and logs them.
func (r *rig) mostResident(p *devcluster.Process) uint64 {
	most, err := peakOf(p)
	r.must(err)
	r.t.Logf("%s had at most %d MiB resident, %.2f times --memory", p.Name, most>>20, float64(most)/slowMemory)
	return most
}

func TestSlowRedisClientsWithLargeValues(t *testing.T) {
	value := make([]byte, shard.MaxValueBytes)
	_, _ = rand.Read(value)
	set := fmt.Sprintf("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$%d\r\n%s\r\n", len(value), value)
	r := start(t, devcluster.Options{Nodes: 6, Shards: 4, Memory: slowMemory})
	for i, input := range []string{
		strings.Repeat("GET big\r\n", 16),
		"READONLY\r\n" + strings.Repeat("GET big\r\n", 16),
		set[:len(set)-100],
	} {
		t.Run([]string{"GET", "READONLY", "SET"}[i], func(t *testing.T) {
			n := r.Nodes[shard.FullSet+i]
			prompt := redis.NewClient(&redis.Options{Addr: n.RESP, MaxRetries: -1, ReadTimeout: time.Minute})
			defer prompt.Close()
			r.t = t
			r.must(prompt.Set(t.Context(), "big", value, 0).Err())
			shared := []byte(input)
			for range slowClients {
				dawdle(t, n.RESP, shared)
			}
			r.wantServed(n, func() error {
				r.must(prompt.Set(t.Context(), "own", value, 0).Err())
				got, err := prompt.Get(t.Context(), "own").Bytes()
				if err == nil && !bytes.Equal(got, value) {
					err = fmt.Errorf("got %d wrong bytes", len(got))
				}
				return err
			})
		})
	}
}

// greeted returns a Go client's connection, on which the test does the talking.
func greeted(t *testing.T, addr string) *link.Conn {
	conn, _, err := link.DialClient(t.Context(), addr, link.ClientOptions{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}

func TestSlowGoClientsWithLargeValues(t *testing.T) {
	value := make([]byte, shard.MaxValueBytes)
	_, _ = rand.Read(value)
	r := start(t, devcluster.Options{Nodes: 4, Shards: 1, Memory: slowMemory})
	n := r.Nodes[shard.FullSet]
	_, err := r.client.Put(t.Context(), "big", value)
	r.must(err)
	var gets []byte
	for call := range wire.CallID(16) {
		gets = (&wire.Request{Call: call + 1, Verb: wire.Get, MaxAge: shard.MaxAge, Keys: [][]byte{[]byte("big")}}).Append(gets)
	}
	for range slowClients {
		r.must(greeted(t, n.Addr).Send(gets))
	}
	r.wantServed(n, func() error {
		time.Sleep(5 * poll)
		_, err := r.client.Get(t.Context(), "big", cascade.Local(n.ID))
		return err
	})
}
