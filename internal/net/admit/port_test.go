package admit

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// The costs of a gateway's work, as measured on one processor.
const (
	requestCost = 100 * time.Microsecond
	acceptCost  = 25 * time.Microsecond
	setUpCost   = 85 * time.Microsecond // Of a connection that is served, with its end.
	commitTime  = 2 * time.Millisecond
	capacity    = int(time.Second / requestCost)
	timeSlice   = 10 * time.Millisecond
	kernelLimit = 4096
)

// modelServer has one processor, which serves in order of arrival, and a kernel's queue of connections.
type modelServer struct {
	ctx        context.Context
	running    sync.WaitGroup
	port       *Port
	processor  chan struct{}
	sliceBegan time.Time  // Zero unless accept has the processor.
	kernel     sync.Mutex // For adding to the queue.
	queue      chan *modelConn
	limit      atomic.Int32

	answered, ignored atomic.Int32
}

// modelConn has a client that sends its next request as soon as it has a reply.
type modelConn struct {
	cameAt  time.Time
	leaveAt time.Time // When its client gives up the present request.
	timeout time.Duration
	replies chan struct{}
}

func (c *modelConn) gone() bool { return time.Now().After(c.leaveAt) }

// runModel calls test while a server accepts connections. Without paced, its Port hears of no client that gives up.
func runModel(t *testing.T, paced bool, test func(*testing.T, *modelServer)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		s := &modelServer{ctx: ctx, processor: make(chan struct{}, 1), queue: make(chan *modelConn, kernelLimit)}
		s.limit.Store(kernelLimit)
		s.port = NewPort(s.yield, func(n int) { s.limit.Store(int32(min(n, kernelLimit))) })
		s.running.Go(func() { s.accept(paced) })
		test(t, s)
		stop()
		s.running.Wait()
	})
}

func (s *modelServer) work(cost time.Duration) {
	s.processor <- struct{}{}
	time.Sleep(cost)
	<-s.processor
}

// accept keeps the processor for a time slice if connections wait, unless its Port makes it yield.
func (s *modelServer) accept(paced bool) {
	for {
		if len(s.queue) == 0 || time.Since(s.sliceBegan) >= timeSlice {
			s.endSlice()
		}
		var c *modelConn
		select {
		case c = <-s.queue:
		case <-s.ctx.Done():
			s.endSlice()
			return
		}
		if s.sliceBegan.IsZero() {
			s.processor <- struct{}{}
			s.sliceBegan = time.Now()
		}
		time.Sleep(acceptCost)
		s.port.Accepted(time.Since(c.cameAt))
		if !s.port.Crowded() || !c.gone() {
			time.Sleep(setUpCost)
			s.running.Go(func() { s.serve(c, paced) })
			s.port.AwaitTurn()
		}
	}
}

func (s *modelServer) endSlice() {
	if !s.sliceBegan.IsZero() {
		s.sliceBegan = time.Time{}
		<-s.processor
	}
}

func (s *modelServer) yield() {
	s.endSlice()
	s.work(0)
}

func (s *modelServer) serve(c *modelConn, paced bool) {
	for s.ctx.Err() == nil {
		s.work(requestCost)
		time.Sleep(commitTime)
		if c.gone() {
			break
		}
		s.answered.Add(1)
		c.replies <- struct{}{}
		c.leaveAt = time.Now().Add(c.timeout)
	}
	if paced {
		s.port.Wasted()
	}
}

// connect starts clients over a tenth of a second. Each connects again as soon as it has given up.
func (s *modelServer) connect(clients int, timeout time.Duration) {
	for range clients {
		time.Sleep(time.Second / 10 / time.Duration(clients))
		s.running.Go(func() {
			for s.ctx.Err() == nil {
				s.useConnection(timeout)
			}
		})
	}
}

func (s *modelServer) useConnection(timeout time.Duration) {
	c := &modelConn{cameAt: time.Now(), leaveAt: time.Now().Add(timeout), timeout: timeout, replies: make(chan struct{}, 2)}
	s.kernel.Lock()
	if len(s.queue) < int(s.limit.Load()) {
		s.queue <- c
	} else {
		s.ignored.Add(1)
	}
	s.kernel.Unlock()
	for {
		select {
		case <-c.replies:
		case <-time.After(timeout):
			return
		}
	}
}

// rate returns the answers that come in time in a second, soon after a stall in which every impatient client has given up.
func (s *modelServer) rate() int {
	const seconds = 2
	s.work(time.Second / 2)
	time.Sleep(2 * time.Second)
	before := s.answered.Load()
	time.Sleep(seconds * time.Second)
	return int(s.answered.Load()-before) / seconds
}

func TestUsefulWorkDoesNotFallAsImpatientClientsAreAdded(t *testing.T) {
	for _, timeout := range []time.Duration{100 * time.Millisecond, 250 * time.Millisecond} {
		for _, clients := range []int{200, 2000, 5000, 10_000} {
			runModel(t, true, func(t *testing.T, s *modelServer) {
				s.connect(clients, timeout)
				got := s.rate()
				t.Logf("%d clients that wait %v get %d answers a second", clients, timeout, got)
				if got < capacity*8/10 {
					t.Errorf("the server could give %d", capacity)
				}
			})
		}
	}
}

func TestTheModelCollapsesWithoutAPort(t *testing.T) {
	runModel(t, false, func(t *testing.T, s *modelServer) {
		s.connect(5000, 250*time.Millisecond)
		if got := s.rate(); got > capacity/10 {
			t.Errorf("it gives %d answers a second, so the other tests show nothing", got)
		}
	})
}

func TestAPatientCrowdIsNotKeptOut(t *testing.T) {
	runModel(t, true, func(t *testing.T, s *modelServer) {
		s.connect(4000, 5*time.Second)
		if got := s.rate(); got < capacity*9/10 || s.ignored.Load() > 0 || s.port.Crowded() {
			t.Errorf("it got %d answers a second, and %d connections were ignored", got, s.ignored.Load())
		}
	})
}

// Clients give up at an idle server too, when a shard is down.
func TestACrowdedPortHoldsUpNobodyWhileItsServerHasTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPort(func() {}, func(n int) { t.Errorf("the queue was limited to %d", n) })
		for range 2 * wastedPerSecond {
			p.Wasted()
		}
		began := time.Now()
		for range 10_000 {
			p.Accepted(0)
			p.AwaitTurn()
		}
		if !p.Crowded() || time.Since(began) > 0 {
			t.Errorf("it is crowded: %v; and took %v", p.Crowded(), time.Since(began))
		}
		time.Sleep(2 * crowdedFor)
		if p.Crowded() {
			t.Error("it stays crowded")
		}
	})
}

func TestAShortMomentOfIdlenessLetsInFewClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turn := 20 * time.Millisecond
		p := NewPort(func() { time.Sleep(turn) }, func(int) {})
		for range 2 * wastedPerSecond {
			p.Wasted()
		}
		p.AwaitTurn()
		turn = 0
		admitted := 0
		for began := time.Now(); time.Since(began) < 50*time.Millisecond && admitted < 1000; admitted++ {
			p.AwaitTurn()
		}
		if admitted > 10 {
			t.Errorf("it let in %d", admitted)
		}
	})
}

func TestTheQueueGrowsBackBeforeTheIgnoredClientsReturn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var limit atomic.Int32
		p := NewPort(func() {}, func(n int) { limit.Store(int32(n)) })
		for range 2 * wastedPerSecond {
			p.Wasted()
		}
		p.Accepted(2 * longestQueueWait)
		short := limit.Load()
		time.Sleep(time.Second / 2)
		if short != shortestQueue || limit.Load() < kernelLimit {
			t.Errorf("the limit went from %d to %d", short, limit.Load())
		}
	})
}
