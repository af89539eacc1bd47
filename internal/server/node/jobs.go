package node

import (
	"context"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/sys/threads"
)

// jobs implements replica.Jobs with one goroutine.
type jobs struct {
	threads *threads.Governor
	finish  func(done func()) // Gives it a step, without waiting for that.
	started chan struct{}

	mu   sync.Mutex
	list replica.JobList
}

func newJobs(threads *threads.Governor, finish func(done func())) *jobs {
	return &jobs{threads: threads, finish: finish, started: make(chan struct{}, 1)}
}

func (j *jobs) StartJob(id shard.ID, job replica.Job) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.list.StartJob(id, job)
	select {
	case j.started <- struct{}{}:
	default:
	}
}

func (j *jobs) HurryJob(id shard.ID) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.list.HurryJob(id)
}

func (j *jobs) StopJob(id shard.ID) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.list.StopJob(id)
}

func (j *jobs) run(ctx context.Context) {
	for {
		select {
		case <-j.started:
			j.workOff(ctx)
		case <-ctx.Done():
			return
		}
	}
}

func (j *jobs) workOff(ctx context.Context) {
	j.threads.Busy(true)
	defer j.threads.Busy(false)
	for restedAt := time.Now(); ctx.Err() == nil; {
		j.mu.Lock()
		job, hurried := j.list.Next()
		j.mu.Unlock()
		if job == nil {
			return
		}
		if !job.Piece() {
			j.mu.Lock()
			j.list.Remove(job)
			j.mu.Unlock()
			j.finish(job.Done)
		}
		if worked := time.Since(restedAt); !hurried && worked >= jobStint {
			_ = clock.Sleep(ctx, min(replica.JobRest*worked, longestJobRest))
			restedAt = time.Now()
		}
	}
}
