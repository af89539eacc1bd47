package state

import (
	"sync"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
)

// elementReaders has a place for each read that FetchElements has in progress in this process.
// Those cannot be jobs of the store's readers, since one of those may be the caller.
var elementReaders = make(chan struct{}, maxReaders)

// FetchElements is a replica.FetchElements. It stops once the values have passed a batch's size.
func (s *Store) FetchElements(id shard.ID, keys []shard.ElementKey, cancelled func() bool) map[string]replica.Fetched {
	var mu sync.Mutex
	var reads sync.WaitGroup
	fetched, bytes := make(map[string]replica.Fetched, len(keys)), 0
	for _, key := range keys {
		mu.Lock()
		full := bytes > shard.MaxBatchBytes
		mu.Unlock()
		if full || cancelled() {
			break
		}
		elementReaders <- struct{}{}
		reads.Go(func() {
			value, found, err := s.Element(id, key.Owner(), key.Name())
			<-elementReaders
			mu.Lock()
			defer mu.Unlock()
			if err == nil { // Whoever needs the element meets the error again.
				fetched[string(key)], bytes = replica.Fetched{Value: value, Found: found}, bytes+len(value)
			}
		})
	}
	reads.Wait()
	return fetched
}
