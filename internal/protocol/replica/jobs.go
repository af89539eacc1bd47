package replica

import (
	"cmp"
	"container/list"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Job is work for one shard that is too long for a step, or waits for the disk.
type Job struct {
	// Piece does the next part. It runs outside any step, so of the World it may only read the State.
	Piece func() (more bool)
	// Done runs in a later step.
	Done func()
}

// Jobs does a node's jobs beside its steps, one after another. A shard has one at most. No method calls back.
type Jobs interface {
	// StartJob replaces the shard's job. It leaves most of the node's time to other work.
	StartJob(id shard.ID, job Job)
	// HurryJob lets the shard's job pass those that are in no hurry, and run without rests.
	HurryJob(id shard.ID)
	// StopJob drops the shard's job. A Piece may still be running, and Done may still follow.
	StopJob(id shard.ID)
}

// JobRest is how many times as long as it works a job rests, unless it is hurried.
const JobRest = 3

// JobList is the order of jobs, for an implementation of Jobs. A restart gives every shard one, so no method searches it.
type JobList struct {
	hurried, others list.List // Of *ListedJob, each in order of arrival.
	byShard         map[shard.ID]*list.Element
}

// ListedJob is a job in a JobList.
type ListedJob struct {
	Job
	shard shard.ID
	queue *list.List
}

// StartJob implements Jobs.
func (l *JobList) StartJob(id shard.ID, job Job) {
	l.StopJob(id)
	l.push(&ListedJob{Job: job, shard: id}, &l.others)
}

func (l *JobList) push(job *ListedJob, queue *list.List) {
	if l.byShard == nil {
		l.byShard = make(map[shard.ID]*list.Element)
	}
	job.queue, l.byShard[job.shard] = queue, queue.PushBack(job)
}

// jobOf returns nil if the shard has none.
func (l *JobList) jobOf(id shard.ID) *ListedJob {
	if place := l.byShard[id]; place != nil {
		return place.Value.(*ListedJob)
	}
	return nil
}

// HurryJob implements Jobs.
func (l *JobList) HurryJob(id shard.ID) {
	if job := l.jobOf(id); job != nil && job.queue != &l.hurried {
		l.StopJob(id)
		l.push(job, &l.hurried)
	}
}

// StopJob implements Jobs.
func (l *JobList) StopJob(id shard.ID) {
	if job := l.jobOf(id); job != nil {
		job.queue.Remove(l.byShard[id])
		delete(l.byShard, id)
	}
}

// Next returns the job whose piece is due, or nil.
func (l *JobList) Next() (_ *ListedJob, hurried bool) {
	first := cmp.Or(l.hurried.Front(), l.others.Front())
	if first == nil {
		return nil, false
	}
	return first.Value.(*ListedJob), l.hurried.Len() > 0
}

// Remove takes a job that Next has returned, after its last piece. Its shard may have another by then.
func (l *JobList) Remove(job *ListedJob) {
	if l.jobOf(job.shard) == job {
		l.StopJob(job.shard)
	}
}
