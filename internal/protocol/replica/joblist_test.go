package replica

import (
	"slices"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestHurriedJobsGoFirstAndAShardHasOneJob(t *testing.T) {
	var l JobList
	var done []string
	start := func(id shard.ID, name string) {
		l.StartJob(id, Job{Done: func() { done = append(done, name) }})
	}
	start(0, "replaced")
	start(1, "slow")
	start(2, "stopped")
	start(3, "hurried")
	replaced, _ := l.Next()
	start(0, "new")
	l.Remove(replaced)
	l.StopJob(2)
	l.HurryJob(3)
	l.HurryJob(4)
	for job, hurried := l.Next(); job != nil; job, hurried = l.Next() {
		if hurried != (len(done) == 0) {
			t.Errorf("after %v, the next job is hurried: %t", done, hurried)
		}
		l.Remove(job)
		job.Done()
	}
	if want := []string{"hurried", "slow", "new"}; !slices.Equal(done, want) {
		t.Errorf("got %v, want %v", done, want)
	}
}
