package shard

import (
	"bytes"
	"fmt"
	"slices"
)

// Database 0 is spread over all shards, and its keys are stored under their own names. A key of any other is stored as
//
//	cascade:restoring:{}NNNN}name
//
// with the database's number in four digits. No release has let a client write a key that starts with RestorePrefix, and
// no restore writes one of this form. So no key that was ever stored is taken for one of a database.
//
// The Tag of such a key is "}NNNN", which no other key can have. So a database lies in one shard, and is listed, followed,
// deleted and erased as a tag is. Whatever takes a name from a user must pass it through Store. See journal/databases.md.

// Database is the number of one.
type Database uint16

// Databases is how many there are. All but the first need Level5.
const Databases = 4096

const (
	databaseMark   = RestorePrefix + "{}"
	databaseDigits = 4
	// DatabaseBytes is how much longer than its name a stored key can be.
	DatabaseBytes = len(databaseMark) + databaseDigits + len("}")
)

// prefixes has what the stored keys of each database start with.
var prefixes = func() (all [Databases][]byte) {
	text := make([]byte, 0, Databases*DatabaseBytes)
	for d := 1; d < Databases; d++ {
		text = fmt.Appendf(text, "%s%0*d}", databaseMark, databaseDigits, d)
		all[d] = slices.Clip(text[len(text)-DatabaseBytes:])
	}
	return all
}()

// DatabaseOf returns that of a stored key.
func DatabaseOf(key []byte) Database {
	if len(key) < DatabaseBytes || key[DatabaseBytes-1] != '}' || string(key[:len(databaseMark)]) != databaseMark {
		return 0
	}
	return DatabaseOfTag(tagInPrefix(key))
}

func tagInPrefix(key []byte) []byte { return key[len(databaseMark)-1 : DatabaseBytes-1] }

// DatabaseOfTag returns the database that is all the keys of a tag, or else zero.
func DatabaseOfTag(tag []byte) Database {
	if len(tag) != 1+databaseDigits || tag[0] != '}' {
		return 0
	}
	n := 0
	for _, digit := range tag[1:] {
		if n = 10*n + int(digit-'0'); digit-'0' > 9 || n >= Databases {
			return 0
		}
	}
	return Database(n)
}

// NameOf returns a stored key as its users know it.
func NameOf(key []byte) []byte {
	if DatabaseOf(key) != 0 {
		return key[DatabaseBytes:]
	}
	return key
}

// Prefix returns the stored key of the empty name, which the caller must not change.
func (d Database) Prefix() []byte { return prefixes[d] }

// Tag returns that of all its keys, or nil for database 0.
func (d Database) Tag() []byte {
	if d == 0 {
		return nil
	}
	return tagInPrefix(prefixes[d])
}

// Store returns the stored key of a name. It reports false for a name that database 0 cannot have, since that is another's stored key.
func (d Database) Store(name []byte) (key []byte, ok bool) {
	if d == 0 {
		return name, DatabaseOf(name) == 0
	}
	return slices.Concat(prefixes[d], name), true
}

// StoreAll is Store for several. It does not change the list.
func (d Database) StoreAll(names [][]byte) (keys [][]byte, ok bool) {
	if d == 0 {
		return names, !slices.ContainsFunc(names, InDatabase)
	}
	keys = make([][]byte, len(names))
	for i, name := range names {
		keys[i], _ = d.Store(name)
	}
	return keys, true
}

// InDatabase reports that a stored key is in another than database 0.
func InDatabase(key []byte) bool { return DatabaseOf(key) != 0 }

// Database returns that of the op's keys.
func (o *Op) Database() Database {
	if o.Kind == OpDeleteTag {
		return DatabaseOfTag(o.Key)
	}
	return DatabaseOf(o.Key)
}

// StoreOp is Store for all the keys of an op. A channel belongs to no database, and only database 0 has tags.
func (d Database) StoreOp(op Op) (_ Op, ok bool) {
	switch op.Kind {
	case OpPublish:
		return op, true
	case OpDeleteTag:
		return op, d == 0 && bytes.IndexByte(op.Key, '}') < 0
	}
	op.Key, ok = d.Store(op.Key)
	if op.Kind != OpCommand || Command(op.Value).HasOneKey() || !ok {
		return op, ok
	}
	words, further, dialect, _ := Command(op.Value).Unpack(nil)
	keys, ok := d.StoreAll(words[:further])
	if d != 0 {
		op.Value = AppendCommand(nil, dialect, keys, string(words[further]), words[further+1:])
	}
	return op, ok
}

// Flush returns the op that deletes all its keys. It is not for database 0.
func (d Database) Flush() Op { return Op{Kind: OpDeleteTag, Key: d.Tag()} }

// Place returns the database of an effect on a key or a tag, and the name of that. A Flush has no name.
func (e Effect) Place() (Database, []byte) {
	switch d := DatabaseOfTag(e.Key); {
	case e.Kind != DeleteTag:
		return DatabaseOf(e.Key), NameOf(e.Key)
	case d != 0:
		return d, nil
	}
	return 0, e.Key
}
