package formats

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/shard"
)

const counterKey = "counter"

// row is what a key must hold. A fixture carries its own, so that the workload may change.
type row struct {
	Database   cascade.Database `json:",omitempty"`
	Key, Value []byte
	Type       cascade.Type     `json:",omitempty"`
	Members    []cascade.Member `json:",omitempty"` // By name, which in a sorted set is also by score. A list is in order.
	Version    cascade.Position // Zero if it was deleted.
	ExpiresAt  time.Time
	// Deadlines has HPEXPIRETIME's answer for each of the Members, in a hash whose fields have had lifetimes.
	Deadlines []string `json:",omitempty"`
}

// answered is a write under a request id, and the reply that any repeat of it must get.
type answered struct {
	ID      string
	Command []string
	Reply   []string
}

// scribe writes to a cluster, and notes what each key must then hold.
type scribe struct {
	t       *testing.T
	client  *cascade.Client
	rows    map[string]row
	replies []answered
}

func (s *scribe) put(key string, value []byte, expiresAt time.Time) {
	var options []cascade.WriteOption
	if !expiresAt.IsZero() {
		options = append(options, cascade.ExpiresAt(expiresAt))
	}
	w, err := s.client.Put(s.t.Context(), key, value, options...)
	must(s.t, err)
	s.rows[key] = row{Key: []byte(key), Value: value, Version: w.Position, ExpiresAt: expiresAt}
}

func (s *scribe) deleted(key string) { s.rows[key] = row{Key: []byte(key)} }

// expire gives a key a new deadline, or none.
func (s *scribe) expire(key string, at time.Time) {
	var options []cascade.WriteOption
	if !at.IsZero() {
		options = append(options, cascade.ExpiresAt(at))
	}
	w, err := s.client.Expire(s.t.Context(), key, options...)
	must(s.t, err)
	r := s.rows[key]
	r.Version, r.ExpiresAt = w.Position, at
	s.rows[key] = r
}

// add gives a collection some members that sort after those of earlier rounds.
func (s *scribe) add(key string, kind cascade.Type, round, count int) {
	s.addPadded(key, kind, round, count, "")
}

// addPadded is add for members whose names start with some padding.
func (s *scribe) addPadded(key string, kind cascade.Type, round, count int, padding string) {
	r := s.rows[key]
	command := []string{map[cascade.Type]string{cascade.TypeHash: "HSET", cascade.TypeSet: "SADD", cascade.TypeSortedSet: "ZADD"}[kind], key}
	for i := range count {
		m := cascade.Member{Name: fmt.Sprintf("%smember-%d-%03d", padding, round, i)}
		switch kind {
		case cascade.TypeHash:
			m.Value = fmt.Append(nil, "\x00value ", i)
			command = append(command, m.Name, string(m.Value))
		case cascade.TypeSortedSet:
			m.Score = float64(1000*(round-2)+i) + 0.5
			command = append(command, fmt.Sprint(m.Score), m.Name)
		default:
			command = append(command, m.Name)
		}
		r.Members = append(r.Members, m)
	}
	w, err := s.client.Batch(s.t.Context(), cascade.CommandOp(command))
	must(s.t, err)
	r.Key, r.Type, r.Version = []byte(key), kind, w.Position
	s.rows[key] = r
}

// dropFirst removes the first member of a collection. From a sorted set it pops it, and notes the reply.
func (s *scribe) dropFirst(key string, round int) {
	r := s.rows[key]
	first, id := r.Members[0], fmt.Sprint(key, round)
	command := map[cascade.Type][]string{
		cascade.TypeHash: {"HDEL", key, first.Name}, cascade.TypeSet: {"SREM", key, first.Name}, cascade.TypeSortedSet: {"ZPOPMIN", key},
	}[r.Type]
	w, err := s.client.Batch(s.t.Context(), cascade.CommandOp(command, cascade.RequestID(id)))
	must(s.t, err)
	if r.Type == cascade.TypeSortedSet {
		s.replies = append(s.replies, answered{ID: id, Command: command, Reply: []string{first.Name, fmt.Sprint(first.Score)}})
	}
	r.Members, r.Version = slices.Clone(r.Members[1:]), w.Position
	s.rows[key] = r
}

// writeEveryKind writes new keys, and changes those of the round before.
func (s *scribe) writeEveryKind(round int) {
	s.writeStrings(round)
	s.writeCollections(round)
	s.writeLists(round)
	s.writeStream(round)
	s.writeLifetimes(round)
	s.writeFieldLifetimes(round)
	s.writeDatabases(round)
	s.writeLongMembers(round)
	tag, err := s.client.Tag(s.t.Context(), homeRegion, homedUser)
	must(s.t, err)
	s.put(fmt.Sprintf("{%s}:%d", tag, round), []byte("at home"), time.Time{})
	_, err = s.client.Publish(s.t.Context(), "channel", []byte("in the log, and in no row"))
	must(s.t, err)
}

func (s *scribe) writeStrings(round int) {
	var never time.Time
	for i := range 20 {
		s.put(fmt.Sprintf("{u%d}:inbox:%d:%d", i%5, round, i), fmt.Append(nil, "message ", i), never)
	}
	s.put(fmt.Sprint("empty", round), nil, never)
	s.put(fmt.Sprint("\x00\xff binary", round), []byte{0, 0xff, '\n', 0x80}, never)
	s.put(fmt.Sprint("large", round), bytes.Repeat([]byte("0123456789"), 10_000), never)
	s.put("overwritten", fmt.Append(nil, round), never)
	for _, r := range []int{round, round + 1} {
		s.put(fmt.Sprint("deleted", r), []byte("gone"), never)
		s.put(fmt.Sprintf("{tag%d}:%d", r, round), []byte("gone"), never)
		s.add(fmt.Sprintf("{tag%d}:set", r), cascade.TypeSet, round, largeCount)
	}
	_, deleteErr := s.client.Delete(s.t.Context(), fmt.Sprint("deleted", round))
	_, tagErr := s.client.DeleteTag(s.t.Context(), fmt.Sprint("tag", round))
	s.deleted(fmt.Sprint("deleted", round))
	s.deleted(fmt.Sprintf("{tag%d}:%d", round, round))
	s.deleted(fmt.Sprintf("{tag%d}:%d", round, round-1))
	s.deleted(fmt.Sprintf("{tag%d}:set", round))
	_, w, err := s.client.Increment(s.t.Context(), counterKey, 1, cascade.RequestID(fmt.Sprint("round", round)))
	must(s.t, errors.Join(deleteErr, tagErr, err))
	s.rows[counterKey] = row{Key: []byte(counterKey), Value: fmt.Append(nil, round), Version: w.Position}
}

// A small collection lies in its row, and a large one has an element for each member. Two rounds of
// growingCount make a small one large.
const (
	smallCount   = 3
	growingCount = 40
	largeCount   = 100
)

func (s *scribe) writeCollections(round int) {
	for _, kind := range []cascade.Type{cascade.TypeHash, cascade.TypeSet, cascade.TypeSortedSet} {
		for _, count := range []int{smallCount, growingCount, largeCount} {
			key := fmt.Sprint(kind, count)
			s.add(key, kind, round, count)
			s.dropFirst(key, round)
		}
		s.add(fmt.Sprint(kind, " of round ", round), kind, round, largeCount)
		s.add(fmt.Sprint(kind, " replaced ", round+1), kind, round, largeCount)
		s.put(fmt.Sprint(kind, " replaced ", round), []byte("now a string"), time.Time{})
	}
}

// writeLongMembers leaves members of the greatest length, and a sorted set's head whose floor is cut.
func (s *scribe) writeLongMembers(round int) {
	padding := strings.Repeat("long", (shard.MaxMemberBytes-len("member-1-000"))/len("long"))
	for _, kind := range []cascade.Type{cascade.TypeHash, cascade.TypeSet, cascade.TypeSortedSet} {
		key := fmt.Sprint(kind, " of long members")
		s.addPadded(key, kind, round, smallCount, padding)
		s.dropFirst(key, round)
	}
}

// writeLists pushes values, pops the first, and removes the last but one. That leaves a gap in a large list.
func (s *scribe) writeLists(round int) {
	for _, count := range []int{smallCount, growingCount, largeCount} {
		key := fmt.Sprint("list", count)
		r, next, values := s.rows[key], 0, make([][]byte, count)
		if n := len(r.Members); n > 0 {
			next, _ = strconv.Atoi(r.Members[n-1].Name)
			next++
		}
		for i := range values {
			values[i] = fmt.Appendf(nil, "\x00value %d of %03d", round, i)
			r.Members = append(r.Members, cascade.Member{Name: strconv.Itoa(next + i), Value: values[i]})
		}
		ops := []cascade.Op{cascade.PushOp(key, cascade.Right, values), cascade.PopOp(key, cascade.Left, 1)}
		if r.Members = r.Members[1:]; count == largeCount {
			ops = append(ops, cascade.CommandOp([]string{"LREM", key, "1", string(values[count-2])}))
			r.Members = slices.Delete(r.Members, len(r.Members)-2, len(r.Members)-1)
		}
		w, err := s.client.Batch(s.t.Context(), ops...)
		must(s.t, err)
		r.Key, r.Type, r.Version = []byte(key), cascade.TypeList, w.Position
		s.rows[key] = r
	}
}

// writeStream leaves entries, a group, consumers and pending entries. Their times are the cluster's, so it notes what it reads back.
func (s *scribe) writeStream(round int) {
	var ops []cascade.Op
	for _, line := range []string{
		"XGROUP CREATE stream g# 0 MKSTREAM", "XADD stream #-1 a 1", "XADD stream #-2 b 2 c 3", "XADD stream #-3 d 4", "XADD stream #-4 e 5",
		"XREADGROUP GROUP g1 c# COUNT 3 STREAMS stream >", "XACK stream g1 1-2", "XDEL stream #-3",
	} {
		ops = append(ops, cascade.CommandOp(strings.Fields(strings.ReplaceAll(line, "#", strconv.Itoa(round)))))
	}
	w, err := s.client.Batch(s.t.Context(), ops...)
	must(s.t, err)
	r := row{Key: []byte("stream"), Type: cascade.TypeStream, Version: w.Position}
	for member, err := range s.client.Members(s.t.Context(), "stream") {
		must(s.t, err)
		r.Members = append(r.Members, member)
	}
	slices.SortFunc(r.Members, func(a, b cascade.Member) int { return strings.Compare(a.Name, b.Name) })
	s.rows["stream"] = r
}

func (s *scribe) writeLifetimes(round int) {
	oneDay := time.Date(2200, 1, 1, 0, 0, round, 0, time.UTC)
	s.put(fmt.Sprint("expiring", round), []byte("one day"), oneDay)
	s.put(fmt.Sprint("persisted", round+1), []byte("for good"), oneDay)
	if round == 1 {
		s.put("renewed", []byte("a session"), time.Time{})
	} else {
		s.expire(fmt.Sprint("persisted", round), time.Time{})
	}
	s.expire("renewed", oneDay)
	s.expire("large1", oneDay) // In the second round, its value is only in the state and in the archive's base.
	s.expire(fmt.Sprint(cascade.TypeHash, smallCount), oneDay)
	s.expire(fmt.Sprint(cascade.TypeSortedSet, largeCount), oneDay)
}

// writeFieldLifetimes gives one field of each round a lifetime. In the hash "lasting" it takes that away again,
// which leaves a deadline in the stored head that is neither the key's nor any field's.
func (s *scribe) writeFieldLifetimes(round int) {
	const never = "-1"
	field := fmt.Sprintf("member-%d-001", round)
	deadline := strconv.FormatInt(time.Date(2100, 1, 1, 0, 0, round, 0, time.UTC).UnixMilli(), 10)
	for key, count := range map[string]int{"timed few": smallCount, "timed many": largeCount, "lasting": smallCount} {
		s.add(key, cascade.TypeHash, round, count)
		r := s.rows[key]
		r.Deadlines = append(r.Deadlines, slices.Repeat([]string{never}, count)...)
		w, err := s.client.Batch(s.t.Context(), cascade.CommandOp([]string{"HPEXPIREAT", key, deadline, "FIELDS", "1", field}))
		must(s.t, err)
		if key == "lasting" {
			w, err = s.client.Batch(s.t.Context(), cascade.CommandOp([]string{"HPERSIST", key, "FIELDS", "1", field}))
			must(s.t, err)
		} else {
			r.Deadlines[len(r.Deadlines)-count+1] = deadline
		}
		r.Version = w.Position
		s.rows[key] = r
	}
	s.expire("timed many", time.Date(2200, 1, 1, 0, 0, round, 0, time.UTC))
}

// writeDatabases gives numbered databases keys with the names of database 0's, and flushes one of them.
func (s *scribe) writeDatabases(round int) {
	const flushed = 2
	note := func(r row) { s.rows[fmt.Sprintf("database %d: %s", r.Database, r.Key)] = r }
	_, err := s.client.In(flushed).FlushDatabase(s.t.Context())
	must(s.t, err)
	note(row{Database: flushed, Key: fmt.Append(nil, "empty", round-1)})
	for _, database := range []cascade.Database{1, flushed} {
		key, value := fmt.Sprint("empty", round), fmt.Append(nil, "in database ", database)
		w, err := s.client.In(database).Put(s.t.Context(), key, value)
		must(s.t, err)
		note(row{Database: database, Key: []byte(key), Value: value, Version: w.Position})
	}
	key := fmt.Sprint("hash of round ", round)
	w, err := s.client.In(1).Batch(s.t.Context(), cascade.CommandOp([]string{"HSET", key, "field", "value"}))
	must(s.t, err)
	members := []cascade.Member{{Name: "field", Value: []byte("value")}}
	note(row{Database: 1, Key: []byte(key), Type: cascade.TypeHash, Members: members, Version: w.Position})
}
