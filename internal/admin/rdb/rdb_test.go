package rdb

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

var servers = []string{"redis-6.2", "redis-8.8", "valkey-9.1"}

func snapshotOf(t testing.TB, server string) []byte {
	data, err := os.ReadFile("testdata/" + server + ".rdb")
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func open(data []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))
}

func describe(key *Key) string {
	words := []string{key.Foreign + string(key.Value)}
	if key.Members != nil {
		words[0] = key.Type.String()
		for m := range key.Members {
			words = append(words, strings.TrimSuffix(fmt.Sprintf("%s=%s/%v", m.Name, m.Value, m.Score), "/0"))
			if m.HasLifetime() {
				words[len(words)-1] += fmt.Sprint("@", int64(m.ExpiresAt))
			}
		}
		slices.Sort(words[1:])
	}
	if key.ExpiresAt != 0 || key.Database != 0 {
		words = append(words, fmt.Sprint("in ", key.Database, " until ", int64(key.ExpiresAt)))
	}
	return strings.NewReplacer(strings.Repeat("abc", 100), "LONG", strings.Repeat("x", 16378), "HUGE").Replace(strings.Join(words, " "))
}

func TestSnapshotsOfRealServers(t *testing.T) {
	for _, server := range servers {
		want := map[string]string{
			"string:empty": "", "string:binary": "\x00\xff\r\n", "string:8": "-100", "string:16": "30000", "string:32": "-2000000000", "string:long": "LONG",
			"string:expiring": "v in 0 until 4102444800123", "elsewhere": "v in 3 until 0", "hash:plain": "hash a=1 b=LONG",
			"hash:packed": "hash a=5 b=127 c=-4000 d=30000 e=-8000000 f=2000000000 g=-9000000000000 h= i=LONG j=HUGE k=end in 0 until 4102444800456",
			"set:16":      "set -2= 1=", "set:64": "set -9000000000000= 1=", "set:packed": "set 1= a=", "set:plain": "set a= LONG=",
			"zset:packed": "zset 4=/3 a=/1.5 b=/-Inf d=/1e+300", "zset:plain": "zset a=/0.1 LONG=/+Inf", "list": "list 0=a 1=LONG",
		}
		want["stream"] = map[string]string{
			"redis-6.2":  "consumer 5:group consumer=1 T T entry 1-1=AB group group=1-1 -1 1 1 1-1 pending 5:group 1-1=T 1 consumer state=1-1 0-0 1",
			"redis-8.8":  "consumer 5:group consumer=1 T T entry 1-1=AB entry T-0=AB group group=T-0 2 1 2 1-1 pending 5:group 1-1=0 1  pending 5:group T-0=T 1 consumer state=T-0 0-0 2",
			"valkey-9.1": "consumer 5:group consumer=1 T T entry 1-1=AB group group=1-1 1 1 1 1-1 pending 5:group 1-1=T 1 consumer state=1-1 0-0 1",
		}[server]
		if server != "redis-6.2" {
			want["fields:packed"], want["fields:plain"] = "hash a=b@4102444800000", "hash a=LONG@4102444800000"
		}
		if server == "redis-8.8" {
			want["array"] = "an array"
		}
		got, snapshot := map[string]string{}, open(snapshotOf(t, server))
		_, err := scan(snapshot, func(key *Key) error {
			if got[string(key.Name)] = describe(key); key.Type == shard.TypeStream {
				short := strings.NewReplacer("stream ", "", "*2\r\n$1\r\na\r\n$1\r\nb\r\n", "AB").Replace(got["stream"])
				got["stream"] = regexp.MustCompile(`\d{13}`).ReplaceAllString(short, "T")
			}
			return nil
		})
		if err != nil || !maps.Equal(got, want) {
			t.Errorf("%s gave %v\n got %q\nwant %q", server, err, got, want)
		}
		if summary, err := Check(snapshot); err != nil || summary.Keys != int64(len(want)) {
			t.Errorf("checking %s gave %+v, %v", server, summary, err)
		}
	}
}

func TestEveryCutAndChangedByteIsFound(t *testing.T) {
	for _, server := range servers {
		data := snapshotOf(t, server)
		for i := range data {
			changed := slices.Clone(data)
			changed[i] ^= 1 << (i % 8)
			for _, damaged := range [][]byte{data[:i], changed, slices.Concat(data, data[i:])} {
				if _, err := Check(open(damaged)); err == nil {
					t.Errorf("%s passed with %d bytes, after damage at %d", server, len(damaged), i)
				}
			}
		}
	}
}

func FuzzRead(f *testing.F) {
	for _, server := range servers {
		f.Add(snapshotOf(f, server))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var visited int64
		summary, err := scan(open(data), func(key *Key) error { visited++; describe(key); return nil })
		if err == nil && summary.Keys != visited {
			t.Errorf("%d of %d keys were visited", visited, summary.Keys)
		}
		if _, damaged := Check(open(data)); damaged == nil && err != nil {
			t.Errorf("it passes the check, and cannot be read: %v", err)
		}
		_ = ReadDump(new(Key), data, func(key *Key) error { describe(key); return nil })
	})
}

// The records are spelt out from rdbSaveKeyValuePair in KeyDB's source.
func TestAKeyWhoseMembersExpireInKeyDBIsForeign(t *testing.T) {
	const lifetime, end = "\xfa\x13keydb-subexpire-key\x01a\xfa\x14keydb-subexpire-when\x041000", "\xff\x00\x00\x00\x00\x00\x00\x00\x00"
	set := func(name string) string { return "\x02\x01" + name + "\x02\x01a\x01b" }
	snapshot := open([]byte("REDIS0009" + set("x") + set("y") + lifetime + set("z") + end))
	var got []string
	summary, checkErr := Check(snapshot)
	readErr := Read(snapshot, summary, func(key *Key) error { got = append(got, describe(key)); return nil })
	if err, want := errors.Join(checkErr, readErr), []string{"set a= b=", ExpiringMembers, "set a= b="}; err != nil || !slices.Equal(got, want) {
		t.Errorf("got %q and %v, want %q", got, err, want)
	}
}

func TestAPackedFieldMayHaveNoDeadline(t *testing.T) {
	const header, footer = "\x19\x00\x00\x00\x00\x00\x00\x00\x00\x0f\x0f\x00\x00\x00\x03\x00", "\xff\x0c\x00checksum"
	for deadline, want := range map[string]string{"\x00": "hash a=b", "\x07": "hash a=b@7"} {
		var got string
		err := ReadDump(new(Key), []byte(header+"\x81a\x02\x81b\x02"+deadline+"\x01"+footer), func(key *Key) error { got = describe(key); return nil })
		if got != want || err != nil {
			t.Errorf("got %q, want %q: %v", got, want, err)
		}
	}
}

// No server that the tests can run makes these records, so they are spelt out from the servers' sources.
func TestRecordsThatTheServersNumberDifferently(t *testing.T) {
	const keyData, plain, end = "\xf3\x01SPEC\x02\x07\x05\x01x\x00", "\x00\x01k\x01v", "\xff\x00\x00\x00\x00\x00\x00\x00\x00"
	var got []string
	visit := func(key *Key) error { got = append(got, describe(key)); return nil }
	_, redisErr := scan(open([]byte("REDIS0013"+keyData+plain+end)), visit)
	dumpErr := ReadDump(new(Key), []byte(keyData+"\x00\x01d\x0d\x00checksum"), visit)
	_, valkeyErr := scan(open([]byte("VALKEY081\x17\x01p\x01\x02/a\x01\x01f\x01w"+plain+end)), visit)
	if err, want := errors.Join(redisErr, dumpErr, valkeyErr), []string{"v", "d", "a path hash", "v"}; err != nil || !slices.Equal(got, want) {
		t.Errorf("got %q and %v, want %q", got, err, want)
	}
	if _, err := scan(open([]byte("VALKEY080\xf3\x03job\x01\x00\x05"+plain+end)), visit); !errors.Is(err, errSlotsArriving) {
		t.Errorf("a snapshot with arriving slots gave %v", err)
	}
}

// Redis 8.12.2 has saved each of these files.
func TestANewerRecordHidesNoOtherKey(t *testing.T) {
	for name, online := range map[string]string{"template": "set u1= u2=", "kept": "set u1= u2=", "expiring": expiringSet} {
		got, snapshot := map[string]string{}, snapshotOf(t, "redis-8.12-"+name)
		summary, err := Check(open(snapshot))
		if err == nil {
			err = Read(open(snapshot), summary, func(key *Key) error {
				got[string(key.Name)] = describe(key)
				return nil
			})
		}
		if err != nil || len(got) != 3 || got["name"] != "Ada" || got["user:1"] != "hash city=London plan=free" || got["online"] != online {
			t.Errorf("%s: got %q, %v", name, got, err)
		}
	}
}
