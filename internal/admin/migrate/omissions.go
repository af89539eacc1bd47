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
	if o.has(database, key) {
		return nil
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.named[xxh3.Hash128Seed(key, uint64(database))] = struct{}{}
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
