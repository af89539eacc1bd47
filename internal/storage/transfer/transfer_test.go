package transfer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
)

const testShard shard.ID = 7

const (
	testRows  = 2000 // Eight chunks or so.
	testValue = 1000
)

type dialer = func(context.Context) (net.Conn, error)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, fs vfs.FS, dir string) *state.Store {
	s, err := state.Open(state.Options{FS: fs, Dir: dir})
	check(t, err)
	t.Cleanup(func() { check(t, s.Close()) })
	return s
}

func key(i int) []byte { return fmt.Appendf(nil, "{t}%08d", i) }

func fill(t testing.TB, s *state.Store, rows, valueBytes int) *state.Store {
	random, value := rand.NewChaCha8([32]byte{byte(rows)}), make([]byte, valueBytes)
	for i := range rows {
		_, _ = random.Read(value)
		point, now := s.Applied(testShard)
		d := shard.Draft{Epoch: 2, Time: now + 1, Request: shard.RequestID{1, byte(i)}, Effects: []shard.Effect{{Kind: shard.Put, Key: key(i), Value: value}}}
		check(t, s.Apply(testShard, []shard.Entry{d.After(point)}))
	}
	return s
}

func storeWith(t testing.TB, rows int) *state.Store {
	return fill(t, open(t, vfs.NewMem(), "state"), rows, testValue)
}

// contents renders all that a store holds of the shard.
func contents(t testing.TB, s *state.Store) string {
	var text strings.Builder
	point, now := s.Applied(testShard)
	receipts, err := s.Receipts(testShard)
	check(t, err)
	fmt.Fprint(&text, point, now, receipts)
	for i := range testRows {
		row, err := s.Lookup(testShard, key(i))
		check(t, err)
		fmt.Fprintf(&text, "%d %s", row.Version, row.Value)
	}
	return text.String()
}

// serve returns a dialer of d over loopback.
func serve(t testing.TB, d *Donor) dialer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	var served sync.WaitGroup
	served.Go(func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			served.Go(func() { _ = d.Serve(t.Context(), conn, nil) })
		}
	})
	t.Cleanup(func() { _ = listener.Close(); served.Wait() })
	return func(ctx context.Context) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", listener.Addr().String())
	}
}

// faultyConn reads soundly for a while, and then as fault says.
type faultyConn struct {
	net.Conn
	sound int
	fault func(conn net.Conn, b []byte) (int, error)
}

func (c *faultyConn) Read(b []byte) (int, error) {
	if c.sound == 0 {
		return c.fault(c.Conn, b)
	}
	n, err := c.Conn.Read(b[:min(len(b), c.sound)])
	c.sound -= n
	return n, err
}

func faulty(dial dialer, sound int, fault func(net.Conn, []byte) (int, error)) dialer {
	return func(ctx context.Context) (net.Conn, error) {
		conn, err := dial(ctx)
		return &faultyConn{conn, sound, fault}, err
	}
}

func cut(net.Conn, []byte) (int, error) { return 0, io.ErrUnexpectedEOF }

func flip(conn net.Conn, b []byte) (int, error) {
	n, err := conn.Read(b)
	b[0] ^= 1
	return n, err
}

func firstThen(first, then dialer) dialer {
	var used atomic.Bool
	return func(ctx context.Context) (net.Conn, error) {
		if used.Swap(true) {
			return then(ctx)
		}
		return first(ctx)
	}
}

func TestFetchCopiesOnePointWhileWritesGoOn(t *testing.T) {
	from, to := storeWith(t, testRows), storeWith(t, 5)
	want := contents(t, from)
	var held atomic.Uint64
	dial := serve(t, NewDonor(Options{Store: from, Hold: func(_ shard.ID, p shard.Position, _ time.Duration) { held.Store(uint64(p)) }}))
	point, err := Fetch(t.Context(), dial, to.BeginInstall, testShard, testRows, func(int) {
		fill(t, from, 100, 3)
		check(t, from.Flush())
	}, nil)
	check(t, err)
	if contents(t, to) != want || point.Position != testRows || to.Durable(testShard) != testRows || held.Load() != testRows {
		t.Fatalf("the copy at %v differs; the log is held after %d", point, held.Load())
	}
}

func TestFetchEmptyAndLargeValues(t *testing.T) {
	for _, rows := range []int{0, 3} {
		from, to := fill(t, storeWith(t, 0), rows, shard.MaxValueBytes), storeWith(t, 5)
		_, err := Fetch(t.Context(), serve(t, NewDonor(Options{Store: from})), to.BeginInstall, testShard, 0, nil, nil)
		if err != nil || contents(t, to) != contents(t, from) {
			t.Fatalf("the copy of %d rows differs: %v", rows, err)
		}
	}
}

func TestFetchResumesWithoutRepeats(t *testing.T) {
	for name, fault := range map[string]func(net.Conn, []byte) (int, error){"cut": cut, "flipped": flip} {
		from, to := storeWith(t, testRows), storeWith(t, 5)
		want, dial := contents(t, from), serve(t, NewDonor(Options{Store: from, MaxConcurrent: 1}))
		whole, received := 0, 0
		_, err := Fetch(t.Context(), dial, storeWith(t, 0).BeginInstall, testShard, 0, func(n int) { whole += n }, nil)
		check(t, err)
		_, err = Fetch(t.Context(), faulty(dial, chunkBytes*3/2, fault), to.BeginInstall, testShard, 0, func(n int) {
			received += n
			fill(t, from, 1, 3)
		}, nil)
		if err != nil || contents(t, to) != want || received != whole {
			t.Fatalf("%s: received %d of %d bytes: %v", name, received, whole, err)
		}
	}
}

func TestFetchStartsAnewIfTheDonorRestarted(t *testing.T) {
	before, after, to := storeWith(t, testRows), storeWith(t, testRows/2), storeWith(t, 5)
	dial := firstThen(faulty(serve(t, NewDonor(Options{Store: before})), 3*chunkBytes, cut), serve(t, NewDonor(Options{Store: after})))
	if _, err := Fetch(t.Context(), dial, to.BeginInstall, testShard, 0, nil, nil); err != nil || contents(t, to) != contents(t, after) {
		t.Fatalf("the copy differs: %v", err)
	}
}

func TestFailedFetchLeavesTheOldCopy(t *testing.T) {
	from, dead := storeWith(t, testRows), errors.New("no route")
	sound := func() dialer { return serve(t, NewDonor(Options{Store: from})) }
	var asked atomic.Int32
	for name, c := range map[string]struct {
		dial  dialer
		after shard.Position
		want  error
	}{
		"behind":       {sound(), testRows + 1, ErrBehind},
		"not allowed":  {serve(t, NewDonor(Options{Store: from, Allow: func(shard.ID) bool { return false }})), 0, ErrRefused},
		"unfit midway": {serve(t, NewDonor(Options{Store: from, Allow: func(shard.ID) bool { return asked.Add(1) == 1 }})), 0, ErrRefused},
		"always bad":   {faulty(sound(), 1000, flip), 0, ErrBadFrame},
		"dies midway":  {firstThen(faulty(sound(), 3*chunkBytes, cut), func(context.Context) (net.Conn, error) { return nil, dead }), 0, dead},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fs := vfs.NewMem()
			to := fill(t, open(t, fs, "state"), 5, 10)
			want := contents(t, to)
			if _, err := Fetch(t.Context(), c.dial, to.BeginInstall, testShard, c.after, nil, nil); !errors.Is(err, c.want) {
				t.Fatalf("got %v, want %v", err, c.want)
			}
			if contents(t, to) != want || strings.Contains(fs.String(), "staging") {
				t.Fatalf("the old copy changed, or a file was left:\n%s", fs)
			}
		})
	}
}

func TestReadResumesAndVisitsEachRowOnce(t *testing.T) {
	from := storeWith(t, testRows)
	dial, rows := serve(t, NewDonor(Options{Store: from})), 0
	at, err := Read(t.Context(), firstThen(faulty(dial, 3*chunkBytes, cut), dial), testShard, testRows, func(row shard.Row) error {
		if want, _ := from.Lookup(testShard, key(rows)); !bytes.Equal(row.Key, key(rows)) || !bytes.Equal(row.Value, want.Value) {
			return fmt.Errorf("row %d is %s", rows, row.Key)
		}
		rows++
		return nil
	}, nil)
	if err != nil || rows != testRows || at.Position != testRows {
		t.Fatalf("%d rows at %v: %v", rows, at, err)
	}
}

func TestReadNeverMixesTwoSnapshots(t *testing.T) {
	first, second := serve(t, NewDonor(Options{Store: storeWith(t, testRows)})), serve(t, NewDonor(Options{Store: storeWith(t, 5)}))
	_, err := Read(t.Context(), firstThen(faulty(first, 3*chunkBytes, cut), second), testShard, 0, func(shard.Row) error { return nil }, nil)
	if !errors.Is(err, ErrRefused) {
		t.Fatal(err)
	}
}

func TestSilenceTimesOutAtBothEnds(t *testing.T) {
	store := storeWith(t, 0)
	mute := func(context.Context) (net.Conn, error) {
		near, far := net.Pipe()
		go func() { _, _ = io.Copy(io.Discard, far) }()
		return near, nil
	}
	f := fetcher{dial: mute, id: testShard, silence: 20 * time.Millisecond}
	if _, err := f.run(t.Context()); !errors.Is(err, ErrSilent) {
		t.Errorf("receiver: %v", err)
	}
	d := NewDonor(Options{Store: store})
	d.silence = f.silence
	conn, _ := mute(t.Context())
	if err := d.Serve(t.Context(), conn, nil); !errors.Is(err, ErrSilent) {
		t.Errorf("donor: %v", err)
	}
}

func TestDonorCapsSnapshots(t *testing.T) {
	dial, to := serve(t, NewDonor(Options{Store: storeWith(t, 5), MaxConcurrent: 1})), storeWith(t, 0)
	_, err := Fetch(t.Context(), dial, storeWith(t, 0).BeginInstall, testShard, 0, func(int) {
		if _, err := Fetch(t.Context(), dial, to.BeginInstall, testShard, 0, nil, nil); !errors.Is(err, ErrBusy) {
			t.Errorf("during another: %v", err)
		}
	}, nil)
	check(t, err)
	_, err = Fetch(t.Context(), dial, to.BeginInstall, testShard, 0, nil, nil)
	check(t, err)
}

func TestBudgetLimitsBytes(t *testing.T) {
	const bytesPerSecond, burst = 2 << 20, 4 << 10
	dial := serve(t, NewDonor(Options{Store: storeWith(t, testRows/4), Budget: rate.NewLimiter(bytesPerSecond, burst)}))
	to, received, start := storeWith(t, 0), 0, time.Now()
	_, err := Fetch(t.Context(), dial, to.BeginInstall, testShard, 0, func(n int) { received += n }, nil)
	if allowed := burst + time.Since(start).Seconds()*bytesPerSecond; err != nil || float64(received) > allowed {
		t.Fatalf("received %d bytes, allowed %.0f: %v", received, allowed, err)
	}
}

func TestCancelStopsFetch(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	to := storeWith(t, 0)
	_, err := Fetch(ctx, serve(t, NewDonor(Options{Store: storeWith(t, testRows)})), to.BeginInstall, testShard, 0, func(int) { cancel() }, nil)
	if !errors.Is(err, context.Canceled) || to.Position(testShard) != 0 {
		t.Fatalf("at %d: %v", to.Position(testShard), err)
	}
}

func TestDonorRefusesBadRequests(t *testing.T) {
	d := NewDonor(Options{Store: storeWith(t, 0)})
	sealed := func(frame []byte) []byte { return new(stream).seal(frame) }
	for name, c := range map[string]struct {
		sent []byte
		want error
	}{
		"huge length":   {bytes.Repeat([]byte{0xff}, headerBytes), ErrBadFrame},
		"cut short":     {sealed(beginFrame(nil, requestFrame)), ErrBadFrame},
		"wrong kind":    {sealed(beginFrame(nil, endFrame)), ErrBadFrame},
		"newer version": {sealed(encode(requestFrame, request{Version: protocolVersion + 1, Format: state.Format}, nil)), ErrRefused},
		"no such shard": {sealed(encode(requestFrame, request{Version: protocolVersion, Format: state.Format, Shard: shard.MaxShards}, nil)), ErrRefused},
	} {
		near, far := net.Pipe()
		go func() {
			_, _ = far.Write(c.sent)
			_, _ = io.Copy(io.Discard, far)
		}()
		if err := d.Serve(t.Context(), near, nil); !errors.Is(err, c.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// BenchmarkFetch moves a million rows of 200 bytes from disk to disk.
func BenchmarkFetch(b *testing.B) {
	const rows, valueBytes = 1_000_000, 200
	from, to := fill(b, open(b, vfs.Default, b.TempDir()), rows, valueBytes), open(b, vfs.Default, b.TempDir())
	check(b, from.Flush())
	dial := serve(b, NewDonor(Options{Store: from}))
	b.SetBytes(int64(rows * (len(key(0)) + valueBytes)))
	for b.Loop() {
		_, err := Fetch(b.Context(), dial, to.BeginInstall, testShard, 0, nil, nil)
		check(b, err)
	}
}
