package migrate

import (
	"fmt"
	"io"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/cascade-kv/cascade/internal/admin/rdb"
)

// omissions names each key that is left out, once.
type omissions struct {
	mu    sync.Mutex
	out   io.Writer
	named map[xxh3.Uint128]struct{}
}

func otherDatabase(database rdb.Database) string { return fmt.Sprint("it is in database ", database) }

func (o *omissions) add(database rdb.Database, key []byte, why string) error {
	return o.name(xxh3.Hash128Seed(key, uint64(database)), key, why)
}

// addStray names a copy on a node that does not own its slot. The owner's key of that name is still copied and checked.
func (o *omissions) addStray(database rdb.Database, key []byte) error {
	return o.name(xxh3.Hash128Seed(key, ^uint64(database)), key, "it is a copy on a node that does not own its slot; only the owner's key of that name is imported, if it has one")
}

func (o *omissions) name(id xxh3.Uint128, key []byte, why string) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if _, named := o.named[id]; named {
		return nil
	}
	o.named[id] = struct{}{}
	_, err := fmt.Fprintf(o.out, "left out %q: %s\n", key, why)
	return err
}

func (o *omissions) has(database rdb.Database, key []byte) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	_, named := o.named[xxh3.Hash128Seed(key, uint64(database))]
	return named
}

func (o *omissions) count() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.named)
}
