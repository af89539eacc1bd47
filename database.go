package cascade

import (
	"context"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Database is what a Redis client chooses with SELECT. Database 0 is spread over all shards. Each other one, up to
// Databases, lies whole in one shard, so any of its keys can share a Batch or a Scan. Those need feature level 5.
type Database = shard.Database

// Databases is how many there are.
const Databases = shard.Databases

var errNoDatabase = wire.Refuse(wire.Invalid, "the databases are numbered from 0 to %d", Databases-1)

// selecting stands for the use of a database among the commands that wait for a level.
var selecting = &command.Command{Name: "select", Level: shard.Level5}

// In returns the same session for the keys of a database.
func (s *Session) In(database Database) *Session {
	return &Session{client: s.client, sessionState: s.sessionState, database: database}
}

// ShardOf returns the shard that holds a key of the session's database.
func (s *Session) ShardOf(key string) ShardID {
	stored, _ := s.store([]byte(key))
	return shard.Of(stored, s.client.shards)
}

// FlushDatabase removes every key of the session's database, as DeleteTag does for a tag. Database 0 gets ErrInvalid.
func (s *Session) FlushDatabase(ctx context.Context, opts ...WriteOption) (Written, error) {
	op := DeleteTagOp("", opts...)
	op.flushes = true
	return s.Batch(ctx, op)
}

// store returns the stored key of a name.
func (s *Session) store(name []byte) ([]byte, error) {
	if s.database >= Databases {
		return nil, &Error{Refusal: *errNoDatabase}
	}
	key, ok := s.database.Store(name)
	if !ok {
		return nil, &Error{Refusal: *wire.ErrOtherDatabase}
	}
	return key, nil
}

// storeAll is store in place.
func (s *Session) storeAll(names [][]byte) (err error) {
	for i := 0; i < len(names) && err == nil; i++ {
		names[i], err = s.store(names[i])
	}
	return err
}

func (s *Session) storeOp(o Op) (shard.Op, error) {
	switch {
	case s.database >= Databases:
		return o.op, &Error{Refusal: *errNoDatabase}
	case o.flushes && s.database == 0:
		return o.op, invalid("database 0 is spread over all shards, and cannot be flushed")
	case o.flushes:
		o.op.Key = s.database.Tag()
		return o.op, nil
	}
	op, ok := s.database.StoreOp(o.op)
	if !ok {
		return op, &Error{Refusal: *wire.ErrNotStored(o.op)}
	}
	return op, nil
}
