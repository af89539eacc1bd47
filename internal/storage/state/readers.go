package state

import (
	"sync"

	"github.com/cascade-kv/cascade/internal/sys/clock"
)

const (
	// maxReaders is how many reads of the device a store has in progress for its owner's steps.
	maxReaders = 64
	// The first standIns readers tell Options.Waiting. Each such call may cost a processor.
	standIns = 4
)

// readJob is some reads that may be made side by side.
type readJob struct {
	reads int
	read  func(i int)
	done  func() // Follows the last read.

	begun, ended int
}

// readers does jobs away from the caller's locks. The jobs take turns, a read each, so
// a large one delays no other. One goroutine is enough unless the reads wait for the device.
type readers struct {
	mu      sync.Mutex
	queue   []*readJob
	running int
}

// readAside starts a job of at least one read.
func (s *Store) readAside(job *readJob) {
	s.readers.mu.Lock()
	defer s.readers.mu.Unlock()
	s.readers.queue = append(s.readers.queue, job)
	s.addReader()
}

// addReader starts another reader if that helps. The caller holds readers.mu.
func (s *Store) addReader() {
	r := &s.readers
	if len(r.queue) > 0 && (r.running == 0 || r.running < maxReaders && s.Cold(clock.Now())) {
		r.running++
		go s.runReader(r.running <= standIns)
	}
}

func (s *Store) runReader(standIn bool) {
	if standIn {
		s.opts.Waiting(true)
		defer s.opts.Waiting(false)
	}
	r := &s.readers
	r.mu.Lock()
	defer r.mu.Unlock()
	for len(r.queue) > 0 && (r.running == 1 || s.Cold(clock.Now())) {
		job := r.queue[0]
		r.queue[0], r.queue = nil, r.queue[1:]
		i := job.begun
		if job.begun++; job.begun < job.reads {
			r.queue = append(r.queue, job)
		}
		s.addReader()
		r.mu.Unlock()
		job.read(i)
		r.mu.Lock()
		if job.ended++; job.ended == job.reads {
			r.mu.Unlock()
			job.done()
			r.mu.Lock()
		}
	}
	r.running--
}
