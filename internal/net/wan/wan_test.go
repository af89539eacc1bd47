package wan

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"
)

func shipped(t *testing.T) *Profile {
	p, err := Load("../../../deploy/regions.json")
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestShippedFileGivesDistances(t *testing.T) {
	p := shipped(t)
	if got := p.Distances().Between("us-east", "us-west"); got != 62*time.Millisecond {
		t.Fatalf("got %v, want 62ms", got)
	}
}

func TestBadProfilesNameTheCause(t *testing.T) {
	for input, want := range map[string]string{
		`[`:                                 "not shaped",
		"":                                  "it is empty",
		"{\n\"loss_pct\":1,}":               "line 2: invalid character",
		"{\n\"rtt_ms\":[[\"0\"]]}":          "line 2: rtt_ms cannot hold this string",
		`{"rtt":1}`:                         "unknown field",
		`{}`:                                "regions is empty",
		`{"regions":["a"]}`:                 "0 rows for 1 regions",
		`{"regions":["a"],"rtt_ms":[[]]}`:   "0 values",
		`{"regions":["a"],"rtt_ms":[[70]]}`: "to itself",
		`{"regions":["a"],"rtt_ms":[[0]],"loss_pct":100}`:    "loss_pct",
		`{"regions":["a"],"rtt_ms":[[0]],"jitter_ms":-1}`:    "jitter_ms",
		`{"regions":["a","a"],"rtt_ms":[[0,1],[1,0]]}`:       "twice",
		`{"regions":["a","b"],"rtt_ms":[[0,-1],[-1,0]]}`:     "must be from 0",
		`{"regions":["a","b"],"rtt_ms":[[0,70],[700,0]]}`:    "the other way",
		"{\"regions\":[\"s\xe3o-paulo\"],\"rtt_ms\":[[0]]}":  "not UTF-8",
		`{"regions":["a","b"],"rtt_ms":[[0,null],[null,0]]}`: "holds a null",
	} {
		if _, err := parse([]byte(input)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", input, err, want)
		}
	}
}

func pipe(t *testing.T, loss float64) (wrapped, plain net.Conn) {
	p := shipped(t)
	p.Loss = loss
	a, b := net.Pipe()
	a = p.Wrap(a, "eu-west", "eu-central")
	t.Cleanup(func() { a.Close(); b.Close() })
	return a, b
}

func TestBytesArriveLateWholeAndBeforeTheClose(t *testing.T) {
	want := make([]byte, 2*windowBytes)
	rand.Read(want)
	for _, inward := range []bool{false, true} {
		from, to := pipe(t, 1)
		if inward {
			from, to = to, from
		}
		start := time.Now()
		go func() { _, _ = from.Write(want); from.Close() }()
		first := make([]byte, 1)
		if _, err := to.Read(first); err != nil || time.Since(start) < 12*time.Millisecond {
			t.Fatalf("the first byte took %v, with error %v", time.Since(start), err)
		}
		if rest, err := io.ReadAll(to); err != nil || !bytes.Equal(append(first, rest...), want) {
			t.Fatalf("got %d more bytes and %v", len(rest), err)
		}
	}
}

func TestBackPressureAndDeadlines(t *testing.T) {
	wrapped, plain := pipe(t, 0)
	for _, c := range []net.Conn{wrapped, plain} {
		_ = c.SetWriteDeadline(time.Now().Add(200 * time.Millisecond))
		if n, err := c.Write(make([]byte, 4*windowBytes)); !errors.Is(err, os.ErrDeadlineExceeded) || n > 2*windowBytes {
			t.Fatalf("wrote %d unread bytes, with error %v", n, err)
		}
	}
	idle, _ := pipe(t, 0)
	_ = idle.SetReadDeadline(time.Now().Add(10 * time.Millisecond))
	if _, err := idle.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("got %v, want a timeout", err)
	}
}

func TestLossStallsItsShareOfPacketsForARoundTrip(t *testing.T) {
	const packets = 10_000
	l, start := newLine(path{roundTrip: time.Hour, loss: 0.1}), time.Now()
	for range packets {
		l.push([]byte{0})
	}
	stalled := 0
	for _, s := range l.queue {
		if s.due.Sub(start) >= 90*time.Minute {
			stalled++
		}
	}
	if stalled < 800 || stalled > 1200 { // Over six standard deviations.
		t.Fatalf("%d of %d packets stalled, want a tenth", stalled, packets)
	}
}
