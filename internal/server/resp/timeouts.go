package resp

import (
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// A pipeline can outlast its client's timeout with nothing standing still. Two signs tell such
// a client from one that has only closed its sending half. Its hang-up comes long after its last
// command, and its kernel answers any reply with a reset. The second also shows a hang-up that
// lies behind unread input, so a slow pipeline sends its replies before each further write.

// patience follows how long a client has waited, and whether it has stopped.
type patience struct {
	batchAt   shard.Instant
	owedSince shard.Instant // No command in hand came before.
	// These count the waits for the client to take its replies, in which a hang-up goes unseen.
	excused, excusedInBatch time.Duration
	backlogged              bool // The present batch left input unread.
	drained                 bool // It took the last of what the batch before it had left.
	probed                  bool // A reset has been waited for since it hung up.

	mu       sync.Mutex // For lanes.
	hungUp   bool
	timedOut bool   // That was long after its last bytes, or while a request stood still.
	overdue  bool   // It had waited for longGap by then. Over TLS its last bytes come with the hang-up.
	unclear  bool   // It came with the end of TLS, and perhaps long after the last command.
	halted   bool   // A gateway has not repeated the present request, because of its hang-up.
	lateEnd  offset // The commands before this have waited while a request took nearly all its time.

	heardAt            shard.Instant // When the last bytes before its hang-up came, at the earliest.
	cameAt             shard.Instant // When its last command came over TLS, at the earliest.
	postedAt, yieldsAt shard.Instant // Of its last postmark.
	inflow             inflow
}

// inflow dates a client's last commands by the kernel's count of bytes, since the end of TLS hides their time.
type inflow struct {
	countedAt shard.Instant
	received  uint64
	after     shard.Instant // More has come since than the end of TLS takes.
}

func (f *inflow) count(asked shard.Instant, caller link.Caller) {
	if caller.Received >= f.received+segmentBytes {
		f.after = f.countedAt
	}
	f.countedAt, f.received = asked, caller.Received
}

// beginBatch takes whether more input waits behind the batch.
func (p *presence) beginBatch(backlogged bool) {
	lastTook := p.movedAt.Sub(p.batchAt)
	// The end of a backlog here may only be where the client's kernel was told to hold the rest.
	heldBack := p.drained && clock.Now().Sub(p.movedAt) < lastTook
	if p.look(); !p.backlogged && !heldBack {
		p.owedSince, p.excused = p.movedAt.Add(-lastTook), p.excusedInBatch
	}
	p.drained = p.backlogged && !backlogged
	p.batchAt, p.backlogged, p.excusedInBatch = p.movedAt, backlogged, 0
	p.readAt = p.movedAt
	p.dateCommands()
}

// dateCommands follows a read, which may be long after its commands came.
func (p *presence) dateCommands() {
	if !p.secure {
		return
	}
	since, known := link.InputSince(p.socket)
	if !known { // Only the server's pulse then shows a delay.
		since = p.movedAt
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.cameAt = max(p.cameAt, since)
}

func (p *presence) slow() bool { return clock.Now().Sub(p.owedSince) > slowPipeline }

// ask returns what the kernel knows, and whether that shows that the client waits no more.
func (p *presence) ask() (caller link.Caller, quit bool) {
	asked := clock.Now()
	caller = link.CallerOf(p.socket)
	p.mu.Lock()
	defer p.mu.Unlock()
	lastBytesAt := asked.Add(-caller.Silent - kernelTick)
	// The kernel's date is nearer. But after quietTime it could be that of the end of TLS, just ahead of a timeout's hang-up.
	if p.secure && !caller.Gone && clock.Now().Sub(p.cameAt) <= quietTime {
		p.cameAt = max(p.cameAt, lastBytesAt)
	}
	if caller.Gone && !p.hungUp {
		p.hungUp, p.timedOut, p.overdue = true, caller.Silent-max(p.excused, caller.Unheard) > quietTime, clock.Now().Sub(p.owedSince)-p.excused > longGap
		p.heardAt = lastBytesAt
		p.inflow.count(asked, caller)
		p.unclear = p.secure && !p.endedPromptly(clock.Now().Sub(asked))
	}
	return caller, caller.Reset || p.timedOut
}

// endedPromptly reports that the last bytes are known to have come right behind a command.
// It takes how long the kernel was asked for, by which heardAt may be early.
func (p *presence) endedPromptly(asking time.Duration) bool {
	endedAt := p.heardAt.Add(asking)
	short := endedAt.Sub(p.owedSince).Abs() <= quietTime && endedAt.Sub(p.cameAt) <= quietTime
	prompt := short || p.inflow.after != 0 && endedAt.Sub(p.inflow.after).Abs() <= quietTime
	return prompt && !p.pauses.stalledSince(p.owedSince.Add(-quietTime))
}

// countInput comes before a read, which may make room for the rest of a long script and its hang-up.
func (p *presence) countInput() {
	if !p.secure || p.movedAt.Sub(p.owedSince) <= quietTime/4 {
		return
	}
	asked := clock.Now()
	caller, _ := p.ask()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.inflow.count(asked, caller)
}

// dateHangUp comes before late replies are sent, since the client's acknowledgement hides when a hang-up came.
func (p *presence) dateHangUp() {
	if p.movedAt.Sub(p.batchAt) > quietTime/4 {
		p.ask()
	}
}

// quitMeanwhile is a lane's question before each write.
func (p *presence) quitMeanwhile() bool {
	if clock.Now().Sub(p.movedAt) < recentLook {
		return false
	}
	_, quit := p.ask()
	return quit
}

// awaitsQuery is the route.Audience of the connection's queries.
func (p *presence) awaitsQuery() bool {
	_, quit := p.ask()
	return !quit && !link.ClosedHere(p.socket)
}

// needsProbe reports that only a reply can show whether the client still waits. One that
// leaves replies unread needs none, since its kernel resets the connection when it closes.
func (p *presence) needsProbe() bool {
	if !p.slow() {
		return false
	}
	caller, quit := p.ask()
	return !quit && !caller.Full && (caller.Gone || link.Prompt(p.socket) > 0)
}

// probe sends the finished replies, and after a hang-up waits once for the reset that they may draw.
func (c *conn) probe() {
	if c.troubles.unsealed { // A fence chooses when its error leaves.
		return
	}
	c.flush()
	p := &c.presence
	if caller, _ := p.ask(); caller.Gone && !p.probed {
		p.probed = true
		time.Sleep(hangUpWait(caller, 0))
	}
}
