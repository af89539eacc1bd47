package node

import (
	"container/heap"
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// waitRoom holds the requests of one connection that wait for a proof, a position or a change. One
// goroutine sees to those that have been woken, and exists only while there are some. So a proof that
// ends a thousand waits puts no crowd ahead of the protocol's steps, and their answers share a packet.
type waitRoom struct {
	client *client

	mu      sync.Mutex
	asleep  byDeadline
	woken   []*sleeper
	timer   *time.Timer // For the first deadline. Nil until it is needed.
	timerAt shard.Instant
	working bool
}

// sleeper is a request in a waitRoom.
type sleeper struct {
	wait
	room  *waitRoom
	bytes int64 // What it is charged.
	long  bool  // It is a query that has outgrown a sparing arena.

	ctx      context.Context    // The connection's, unless it can be withdrawn.
	withdraw context.CancelFunc // May be nil.

	// Under room.mu.
	until *signal // Nil unless it is asleep.
	added *list.Element
	slot  int // In room.asleep.
}

// put makes a request wait for a signal or its deadline. With no signal, it is seen to at once.
func (room *waitRoom) put(z *sleeper, until *signal) {
	room.mu.Lock()
	defer room.mu.Unlock()
	if z.added = nil; until != nil {
		z.added = until.add(z)
	}
	if z.added == nil {
		room.rouse(z)
		return
	}
	z.until = until
	heap.Push(&room.asleep, z)
	room.setTimer()
}

// wake ignores a signal that z no longer waits for.
func (z *sleeper) wake(by *signal) {
	room := z.room
	room.mu.Lock()
	defer room.mu.Unlock()
	if z.until == by {
		heap.Remove(&room.asleep, z.slot)
		room.rouse(z)
	}
}

func (room *waitRoom) expire() {
	room.mu.Lock()
	defer room.mu.Unlock()
	for now := clock.Now(); len(room.asleep) > 0 && room.asleep[0].deadline <= now; {
		z := heap.Pop(&room.asleep).(*sleeper)
		z.until.remove(z.added)
		room.rouse(z)
	}
	room.timerAt = 0
	room.setTimer()
}

// setTimer needs mu. It leaves a timer that is early, so a busy room seldom sets it.
func (room *waitRoom) setTimer() {
	if len(room.asleep) == 0 || room.timerAt != 0 && room.timerAt <= room.asleep[0].deadline {
		return
	}
	room.timerAt = room.asleep[0].deadline
	if wait := room.timerAt.Sub(clock.Now()); room.timer == nil {
		room.timer = time.AfterFunc(wait, room.expire)
	} else {
		room.timer.Reset(wait)
	}
}

// rouse needs mu.
func (room *waitRoom) rouse(z *sleeper) {
	if z.until, room.woken = nil, append(room.woken, z); !room.working {
		room.working = true
		go room.work()
	}
}

func (room *waitRoom) work() {
	for woken := room.takeWoken(); woken != nil; woken = room.takeWoken() {
		room.client.attend(woken)
	}
}

func (room *waitRoom) takeWoken() (woken []*sleeper) {
	room.mu.Lock()
	defer room.mu.Unlock()
	woken, room.woken, room.working = room.woken, nil, room.woken != nil
	return woken
}

// byDeadline is a heap.
type byDeadline []*sleeper

func (h byDeadline) Len() int           { return len(h) }
func (h byDeadline) Less(i, j int) bool { return h[i].deadline < h[j].deadline }

func (h byDeadline) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].slot, h[j].slot = i, j
}

func (h *byDeadline) Push(x any) {
	z := x.(*sleeper)
	z.slot, *h = len(*h), append(*h, z)
}

func (h *byDeadline) Pop() any {
	last := len(*h) - 1
	z := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return z
}
