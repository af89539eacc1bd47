package node

import (
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// observerRest is how many times its own length passes before a look at every copy is repeated.
const observerRest = 7

// observers shares the looks at every copy, which hold the engine's lock, so that no number of callers can crowd the protocol out.
type observers struct {
	readiness          shared[string]
	status             shared[wire.NodeStatus]
	pulse              shared[wire.Pulse]
	weight, inspection sharedDocument
	holdouts           sharedDocument // It takes no lock, but calls the control store.
}

// shared is a look that is taken once for all who wait for it.
type shared[T any] struct {
	mu    sync.Mutex
	value T
	began shard.Instant
	took  time.Duration
}

// get returns the result of a look that began after the call. Callers must not change what it refers to.
func (s *shared[T]) get(look func() T) T {
	asked := clock.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.began <= asked {
		time.Sleep(s.began.Add(s.took + min(observerRest*s.took, maxObserverRest)).Sub(clock.Now()))
		s.began = clock.Now()
		s.value = look()
		s.took = clock.Now().Sub(s.began)
	}
	return s.value
}

// sharedDocument is a look that is also encoded once for all.
type sharedDocument struct{ shared[document] }

type document struct {
	json []byte
	err  error
}

func (s *sharedDocument) get(look func() ([]byte, error)) ([]byte, error) {
	d := s.shared.get(func() (d document) {
		d.json, d.err = look()
		return d
	})
	return d.json, d.err
}
