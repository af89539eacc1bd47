package wal

// Preload reads the end of the log that the state has yet to make durable, and keeps it until the result is called.
// A shard's entries lie scattered among the others', so a replay would otherwise make a system call for each.
// It takes at most Options.Backlog of memory, and changes no Read's answer.
func (l *Log) Preload() (release func()) {
	l.store.inUse.RLock()
	defer l.store.inUse.RUnlock()
	start, end := l.unflushed()
	start = max(start, end-min(end, address(l.opts.Backlog)))
	whole := fetch{slot: slot{place: placeAt(start, int(end-start))}, bytes: make([]byte, end-start)}
	if l.store.load([]fetch{whole}) == nil { // Otherwise the Read of a damaged entry reports it.
		l.setPreloaded(buffer{start, whole.bytes})
	}
	return func() { l.setPreloaded(buffer{}) }
}

// unflushed returns the synced stretch from the first entry that the state lacks.
func (l *Log) unflushed() (start, end address) {
	for _, id := range l.Shards() {
		durable := l.opts.Durable(id)
		l.mu.Lock()
		x := l.index(id)
		if after := max(durable, x.Base.Position); after < x.Last.Position {
			first := x.after(after)[0].start()
			if end == 0 || first < start {
				start = first
			}
			end = l.synced
		}
		l.mu.Unlock()
	}
	return min(start, end), end
}

func (l *Log) setPreloaded(b buffer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.preloaded = b
}
