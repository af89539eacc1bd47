package replica

import (
	"slices"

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

// JobList is the order of jobs, for an implementation of Jobs.
type JobList struct{ waiting []*listedJob }

type listedJob struct {
	Job
	shard   shard.ID
	hurried bool
}

// StartJob implements Jobs.
func (l *JobList) StartJob(id shard.ID, job Job) {
	l.StopJob(id)
	l.waiting = append(l.waiting, &listedJob{Job: job, shard: id})
}

// HurryJob implements Jobs.
func (l *JobList) HurryJob(id shard.ID) {
	for _, j := range l.waiting {
		j.hurried = j.hurried || j.shard == id
	}
}

// StopJob implements Jobs.
func (l *JobList) StopJob(id shard.ID) {
	l.waiting = slices.DeleteFunc(l.waiting, func(j *listedJob) bool { return j.shard == id })
}

// Next returns the job whose piece is due, or nil.
func (l *JobList) Next() (_ *Job, hurried bool) {
	if len(l.waiting) == 0 {
		return nil, false
	}
	j := l.waiting[max(0, slices.IndexFunc(l.waiting, func(j *listedJob) bool { return j.hurried }))]
	return &j.Job, j.hurried
}

// Remove takes a job that Next has returned, after its last piece.
func (l *JobList) Remove(job *Job) {
	l.waiting = slices.DeleteFunc(l.waiting, func(j *listedJob) bool { return &j.Job == job })
}
