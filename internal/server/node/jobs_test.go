package node

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
)

func TestAHurriedJobGoesFirstAndNeverRests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pieces, calm, stopped, hurried = 10, 0, 1, 2
		began, doneAfter := time.Now(), map[shard.ID]time.Duration{}
		j := newJobs(nil, func(done func()) { done() })
		for _, id := range []shard.ID{calm, stopped, hurried} {
			left := pieces
			j.StartJob(id, replica.Job{
				Piece: func() bool { time.Sleep(jobStint); left--; return left > 0 },
				Done:  func() { doneAfter[id] = time.Since(began) },
			})
		}
		j.StopJob(stopped)
		j.HurryJob(hurried)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		j.run(ctx)
		const work = pieces * jobStint
		if len(doneAfter) != 2 || doneAfter[hurried] != work || doneAfter[calm] < work+replica.JobRest*work {
			t.Errorf("the jobs were done after %v", doneAfter)
		}
	})
}
