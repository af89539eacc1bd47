package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/respclient"
)

// This file measures lists: capped ones, which collections.go reads and writes like its inboxes, and a queue.

func (u *user) recent() string { return u.inbox + ":list" }

// push adds a message to the capped list. Writers overtake each other, so its name says nothing of its place.
func (u *user) push() [][]string {
	return [][]string{{"lpush", u.recent(), messageName(0)}, {"ltrim", u.recent(), "0", strconv.Itoa(u.capacity - 1)}}
}

func (u *user) expectRecent() expectation {
	return expectation{[]string{"LRANGE", u.recent(), "0", strconv.Itoa(fanKeys - 1)}, u.newest()}
}

func (r *collectionRig) fillList(ctx context.Context, u *user) error {
	for first := 1; first <= u.capacity; first += messagesPerFill {
		add := []string{"lpush", u.recent()}
		for n := first; n < first+messagesPerFill && n <= u.capacity; n++ {
			add = append(add, messageName(int64(n)))
		}
		if err := r.write(ctx, [][]string{add}); err != nil {
			return err
		}
	}
	return nil
}

const (
	queueKey = "queue"
	// queueWait ends the pop of a consumer whose producers have stopped.
	queueWait = "0.2"
	jobBytes  = 100
)

// measureQueue has half of manyWriters Redis connections push jobs, and the others wait for them in BRPOP.
func (l *lab) measureQueue(ctx context.Context) {
	l.measureOverRedis(ctx, caseQueue, func(s *site, c limited) redisRig {
		return &queueRig{limited: c, site: s, waiting: map[string]bool{}}
	})
}

type queueRig struct {
	limited
	site        *site
	connections int
	jobs        atomic.Int64

	mu      sync.Mutex
	waiting map[string]bool // The jobs that have been sent, and not popped.
}

// start returns loops that count each job once, when its pop is durable.
func (r *queueRig) start() (looper, error) {
	conn, err := dialRESP(r.scriptAddr(r.site))
	if err != nil {
		return nil, err
	}
	r.site.onClose(func() { conn.Close() })
	step := r.consume
	if r.connections++; r.connections%2 == 0 {
		step = r.produce
	}
	return func(*rand.Rand) (int, error) {
		if err := conn.SetDeadline(time.Now().Add(catchUpTimeout)); err != nil {
			return 0, err
		}
		return step(conn)
	}, nil
}

func (r *queueRig) produce(conn *respConn) (int, error) {
	job := fmt.Sprintf("%0*d", jobBytes, r.jobs.Add(1))
	r.mu.Lock()
	r.waiting[job] = true
	r.mu.Unlock()
	if _, err := conn.do("LPUSH", queueKey, job); err != nil {
		return 0, err
	}
	return 0, r.awaitDurable(conn)
}

func (r *queueRig) consume(conn *respConn) (int, error) {
	conn.queue("BRPOP", queueKey, queueWait)
	if err := conn.flush(); err != nil {
		return 0, err
	}
	if header, err := conn.replies.Next(); err != nil || header.Number != 2 {
		if header.Kind == respclient.Error {
			err = refusal(header.Text)
		}
		return 0, err
	}
	_, first := readReply(conn.replies)
	job, second := readReply(conn.replies)
	return 1, errors.Join(first, second, r.take(job), r.awaitDurable(conn))
}

func (r *queueRig) take(job []byte) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.waiting[string(job)] {
		return fmt.Errorf("the job %q was not pushed, or came twice", job)
	}
	delete(r.waiting, string(job))
	return nil
}

// check makes sure that the queue has as many jobs as have not been popped.
func (r *queueRig) check() error {
	conn, err := dialRESP(r.scriptAddr(r.site))
	if err != nil {
		return err
	}
	defer conn.Close()
	return check(conn, expectation{[]string{"LLEN", queueKey}, []string{strconv.Itoa(len(r.waiting))}})
}
