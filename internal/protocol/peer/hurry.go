package peer

// Hurry pings for somebody who waits for the answer, unless a recent ping still has none.
// So any number of callers keep a few pings in flight at most.
func (p *Peer) Hurry() {
	if p.answeredPing >= p.pingedAt || p.table.local.Now.Sub(p.pingedAt) >= max(leastHurryGap, p.Queueing()/4+p.RoundTrip()/4) {
		p.Ping()
	}
}
