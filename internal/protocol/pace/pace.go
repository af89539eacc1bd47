// Package pace decides whether requests wait a moment to share a batch: a client's
// reads a frame, and a primary's writes an fsync. It is pure.
package pace

import (
	"math"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

const (
	// The length of a sample, in gaps.
	freeSample = 22
	heldSample = 9
	// Holding pays only while batches are this frequent and this empty.
	minBatchesPerGap = 1.35
	fullBatch        = 8
	dearFullBatch    = 64
	// maxAlone is how many requests in a row may find nothing else in flight, before
	// they are taken for a single caller's.
	maxAlone = 3
	// Holding goes on while requests arrive at this share of their former rate.
	keptShare = 0.9
	// Independent callers send a third of their requests in the last third of a gap.
	// Callers that wait for answers have all asked again by then. An eighth of the
	// third, in a sample of leastTimed, is beyond chance.
	latePart      = 3
	lateShortfall = 8
	leastTimed    = 36
	// Each good sample earns a credit, and a bad one costs badSample. So a stall of the
	// callers' own does not end a hold that has long been good: that would multiply the
	// batches just when CPU is short.
	badSample = 3
	maxCredit = 4 * badSample
	// After a failed trial, the next waits twice as long. These are in gaps too.
	firstRest = 55
	maxRest   = 4500
)

// Pacer paces one stream of batches.
//
// Waiting is nearly free for independent callers, and ruinous for callers that
// each wait for an answer before they ask again. Only an experiment tells them
// apart: hold requests back, and see whether they keep coming at the same rate.
type Pacer struct {
	// Gap is the time between batches while requests are held.
	Gap time.Duration
	// Dear says that a batch costs as much as dozens of requests, as a packet does on a slow virtual network.
	// Fuller batches are then held too, and a sample that ends in a stall waits for the requests that were kept back.
	Dear bool

	holding   bool
	rate      float64 // Requests a gap that are expected while holding.
	heldSince shard.Instant
	credit    int
	restUntil shard.Instant
	rest      time.Duration
	lastBatch shard.Instant
	alone     int

	// The sample being taken.
	since       shard.Instant
	requests    int
	late        int // Requests in the last part of a gap, or after it.
	batches     int
	overlapped  bool
	lastArrival shard.Instant
	extendedTo  shard.Instant // Zero unless it has waited after a stall.
}

// Arrive records a request, and returns when it should leave. It overlaps if
// another request is in flight.
func (p *Pacer) Arrive(now shard.Instant, overlaps bool) shard.Instant {
	if p.alone++; overlaps {
		p.alone, p.overlapped = 0, true
	}
	if p.sampleEnds(now) {
		p.judge(now, float64(now.Sub(p.since))/float64(p.Gap))
		p.since, p.requests, p.late, p.batches, p.overlapped, p.extendedTo = now, 0, 0, 0, false, 0
	}
	p.requests, p.lastArrival = p.requests+1, now
	if !p.holding || p.alone > maxAlone {
		return now
	}
	due := p.lastBatch.Add(p.Gap)
	if due.Sub(now) < p.Gap/latePart {
		p.late++
	}
	return max(now, due)
}

func (p *Pacer) sampleEnds(now shard.Instant) bool {
	if elapsed := now.Sub(p.since); elapsed < heldSample*p.Gap || !p.holding && elapsed < freeSample*p.Gap {
		return false
	}
	if p.Dear && p.holding && p.extendedTo == 0 && now.Sub(p.lastArrival) > p.Gap {
		p.extendedTo = now.Add(p.Gap)
	}
	return now >= p.extendedTo
}

// Holding reports that requests are many, and their callers independent.
func (p *Pacer) Holding() bool { return p.holding }

// Sent records that a batch left.
func (p *Pacer) Sent(now shard.Instant) {
	p.lastBatch = now
	p.batches++
}

func (p *Pacer) judge(now shard.Instant, gaps float64) {
	requests, batches := float64(p.requests), float64(p.batches)
	if !p.holding {
		empty := requests < fullBatch*batches || p.Dear && requests < dearFullBatch*batches
		p.holding = p.overlapped && now >= p.restUntil && batches >= minBatchesPerGap*gaps && empty
		p.rate, p.heldSince, p.credit = requests/gaps, now, 0
		return
	}
	// The rate before the trial may have been low by chance, so the timing is tested too.
	bunched := p.requests >= leastTimed && p.late*latePart*lateShortfall < p.requests
	// Random arrivals vary by the square root of their number; allow three times that.
	expected := p.rate * gaps
	if requests >= keptShare*expected-3*math.Sqrt(expected) && p.rate >= minBatchesPerGap && !bunched {
		p.rate += (requests/gaps - p.rate) / 8
		p.credit = min(p.credit+1, maxCredit)
		return
	}
	if p.credit -= badSample; p.credit >= 0 && p.rate >= minBatchesPerGap {
		return
	}
	if now.Sub(p.heldSince) > (2*heldSample+1)*p.Gap {
		p.rest = 0 // The trial had passed, so it is the load that changed.
	} else {
		p.rest = min(max(2*p.rest, firstRest*p.Gap), maxRest*p.Gap)
	}
	p.holding, p.restUntil = false, now.Add(p.rest)
}
