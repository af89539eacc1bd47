package route

import (
	"encoding/binary"
	"hash/crc32"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestSessionKeepsTheHighestPosition(t *testing.T) {
	s := NewSession("c", 100)
	var writers sync.WaitGroup
	for w := range shard.Position(8) {
		writers.Go(func() {
			for p := range shard.Position(1000) {
				s.Observe(70, p*8+w)
			}
		})
	}
	writers.Wait()
	if got := s.After(70); got != 7999 {
		t.Fatalf("got %d", got)
	}
}

func TestTokensMerge(t *testing.T) {
	from := NewSession("c", shard.MaxShards)
	for id := range shard.ID(shard.MaxShards) {
		from.Observe(id, positionLimit-1-shard.Position(id))
	}
	all, some := NewSession("c", shard.MaxShards), NewSession("c", shard.MaxShards)
	some.Observe(9, positionLimit-1)
	token := from.Token(300, 9, 300)
	if all.Resume(from.Token()) != nil || all.Token() != from.Token() || url.QueryEscape(token) != token {
		t.Fatal("the whole session did not survive its token")
	}
	if err := some.Resume(token); err != nil || some.After(9) != positionLimit-1 || some.After(300) != from.After(300) || some.After(10) != 0 {
		t.Fatalf("merged wrongly: %v", err)
	}
}

func TestBadTokensChangeNothing(t *testing.T) {
	wide := NewSession("c", 200)
	wide.Observe(1, 5)
	good := wide.Token()
	wide.Observe(150, 5)
	for token, want := range map[string]string{
		"":                                   "malformed",
		"not a token":                        "malformed",
		strings.Repeat("A", 1<<20):           "longer",
		good[:4] + "AAAA" + good[8:]:         "checksum",
		NewSession("elsewhere", 100).Token(): "another cluster",
		wide.Token():                         "cannot exist",
	} {
		s := NewSession("c", 100)
		if err := s.Resume(token); err == nil || !strings.Contains(err.Error(), want) || s.After(1) != 0 {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func FuzzResume(f *testing.F) {
	f.Add([]byte{1, 5, 98, 7})
	f.Add([]byte{99, 1, 0, 1})
	f.Fuzz(func(t *testing.T, pairs []byte) {
		s := NewSession("c", 100)
		empty := s.Token()
		_ = NewSession("c", 100).Resume(string(pairs)) // Must not panic.
		raw, _ := tokenEncoding.DecodeString(empty)
		raw = append(raw[:tokenHead], pairs...) // With a true checksum, so that the pairs are reached.
		err := s.Resume(tokenEncoding.EncodeToString(binary.LittleEndian.AppendUint32(raw, crc32.ChecksumIEEE(raw))))
		again := NewSession("c", 100)
		if err != nil && s.Token() != empty || again.Resume(s.Token()) != nil || again.Token() != s.Token() {
			t.Fatalf("after %v, the session is %s", err, s.Token())
		}
	})
}

func TestBirthCapsTheAge(t *testing.T) {
	young := NewBirth()
	if got := young.Cap(shard.MaxAge); got > time.Since(young.at) {
		t.Errorf("a new client may read %v back", got)
	}
	if got := (Birth{at: time.Now().Add(-time.Hour)}).Cap(time.Second); got != time.Second {
		t.Errorf("an old client's age became %v", got)
	}
}
