package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
)

// elements holds those of a shard's large collections, by key and name. Images share the inner maps.
type elements map[string]map[string][]byte

// with returns the elements after an effect.
func (e elements) with(effect shard.Effect) elements {
	key, after, own := shard.ElementKey(effect.Key), elements{}, map[string][]byte{}
	if maps.Copy(after, e); effect.Kind != shard.ClearElements {
		maps.Copy(own, e[string(key.Owner())])
	}
	if delete(own, string(key.Name())); effect.Kind == shard.PutElement {
		own[string(key.Name())] = effect.Value
	}
	after[string(key.Owner())] = own
	return after
}

func (s diskState) Element(id shard.ID, key, name []byte) ([]byte, bool, error) {
	if s.failing {
		return nil, false, errDisk
	}
	value, found := s.states[id].elements[string(key)][string(name)]
	return value, found, nil
}

func (s diskState) WalkElements(id shard.ID, key []byte, w shard.Walk, visit func(name, value []byte) bool) error {
	if s.failing {
		return errDisk
	}
	own := s.states[id].elements[string(key)]
	names := slices.Sorted(maps.Keys(own))
	if w.Reverse {
		slices.Reverse(names)
	}
	for _, name := range names {
		if strings.HasPrefix(name, string(w.Prefix)) && (len(w.Edge) == 0 || (name < string(w.Edge)) == w.Reverse) && !visit([]byte(name), own[name]) {
			break
		}
	}
	return nil
}

// numbers is the model's collection: each member has an integer, as its value or its score.
type numbers map[string]int64

// row returns the model's form of a collection, whose value lists the members.
func (n numbers) row(t shard.Type, version shard.Position, expiresAt shard.WallTime) shard.Row {
	row := shard.Row{Type: t &^ shard.Large, Version: version, ExpiresAt: expiresAt}
	for _, name := range slices.Sorted(maps.Keys(n)) {
		row.Value = fmt.Appendf(row.Value, "%s=%d,", name, n[name])
	}
	return row
}

func numbersIn(row shard.Row) numbers {
	n := numbers{}
	for member := range strings.SplitSeq(string(row.Value), ",") {
		if name, number, found := strings.Cut(member, "="); found {
			n[name], _ = strconv.ParseInt(number, 10, 64)
		}
	}
	return n
}

// modelled returns the rows, with each collection in the model's form.
func (im *image) modelled() rows {
	all := maps.Clone(im.rows)
	for key, head := range all {
		if head.Type == shard.TypeString {
			continue
		}
		members, n := slices.Collect(command.Members(head)), numbers{}
		for name, value := range im.elements[key] {
			if member, ok := command.MemberOf([]byte(name), value); ok && head.Type.IsLarge() {
				members = append(members, member)
			}
		}
		for _, m := range members {
			value, _ := strconv.ParseInt(string(m.Value), 10, 64)
			n[string(m.Name)] = value + int64(m.Score)
		}
		if size := command.Size(head); size != len(n) {
			n["a head that counts"] = int64(size)
		}
		all[key] = n.row(head.Type, head.Version, head.ExpiresAt)
	}
	return all
}

// randomCommand draws one of the commands that modelCommand knows. Two of its long members make a collection large.
func (k *client) randomCommand(tag []byte) shard.Op {
	member := strings.Repeat(pick(k.rng, "a", "b", "c"), pick(k.rng, 1, 600))
	form := pick(k.rng, "hset K M N", "hincrby K M N", "hincrby K M N", "hdel K M", "sadd K M", "srem K M",
		"zadd K N M", "zadd K N M", "zadd K N M", "zadd K N M", "zremrangebyrank K 0 -3", "zpopmax K")
	key := fmt.Sprintf("{%s}%s", tag, pick(k.rng, form[:1], form[:1], form[:1], form[:1], "0"))
	text := strings.NewReplacer("K", key, "M", member, "N", strconv.Itoa(k.rng.IntN(9))).Replace(form)
	call, _ := command.Parse(bytes.Fields([]byte(text)))
	return call.Op(shard.RESP2)
}

var typesByInitial = map[byte]shard.Type{'h': shard.TypeHash, 's': shard.TypeSet, 'z': shard.TypeSortedSet}

// modelCommand runs an OpCommand, unless its key has another type.
func modelCommand(after rows, op shard.Op, position shard.Position) (result int64, reply []byte, fits bool) {
	words, _, _, _ := shard.Command(op.Value).Unpack(nil)
	if command.IsScript(op.Value) {
		return modelScript(after, op, position), nil, true
	}
	key, t := string(op.Key), typesByInitial[words[0][0]]
	old := after[key]
	if old.Exists() && old.Type != t {
		return 0, nil, false
	}
	n := numbersIn(old)
	number := func(i int) int64 {
		value, _ := strconv.ParseInt(string(words[i]), 10, 64)
		return value
	}
	ranked := slices.SortedFunc(maps.Keys(n), func(a, b string) int { return cmp.Or(cmp.Compare(n[a], n[b]), cmp.Compare(a, b)) })
	name := string(words[0])
	switch name {
	case "hset":
		n[string(words[1])] = number(2)
	case "hincrby":
		n[string(words[1])] += number(2)
	case "sadd":
		n[string(words[1])] = 0
	case "zadd":
		n[string(words[2])] = number(1)
	case "hdel", "srem":
		delete(n, string(words[1]))
	case "zremrangebyrank":
		for _, member := range ranked[:max(0, len(ranked)+1+int(number(2)))] {
			delete(n, member)
		}
	case "zpopmax":
		reply = []byte("*0\r\n")
		for _, member := range ranked[max(0, len(ranked)-1):] {
			reply = fmt.Appendf(nil, "*2\r\n$%d\r\n%s\r\n$1\r\n%d\r\n", len(member), member, n[member])
			delete(n, member)
		}
	}
	if row := n.row(t, position, old.ExpiresAt); len(n) == 0 {
		delete(after, key)
	} else if name == "hset" || name == "hincrby" || !bytes.Equal(row.Value, old.Value) {
		after[key] = row
	}
	if name == "hincrby" {
		result = n[string(words[1])]
	} else if reply == nil {
		result = int64(max(len(n)-len(ranked), len(ranked)-len(n)))
	}
	return result, reply, true
}

// writeCollections submits a batch of commands, and perhaps an op on the whole of one's key.
func (k *client) writeCollections(id shard.ID) {
	ops := make([]shard.Op, 1+k.rng.IntN(4))
	for i := range ops {
		switch ops[i] = k.randomCommand([]byte(pick(k.rng, "y", "z", "z", "z"))); k.rng.IntN(20) {
		case 0:
			ops[i] = shard.Op{Kind: shard.OpDelete, Key: ops[i].Key}
		case 1:
			ops[i] = shard.Op{Kind: shard.OpExpire, Key: ops[i].Key, Expiry: shard.ExpiryAfter, Number: 1 + k.rng.Int64N(300)}
		}
	}
	k.submit(k.newCountedWrite(id, ops...))
}
