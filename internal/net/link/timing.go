package link

import "time"

// For accept.go.
const (
	acceptRetry = 50 * time.Millisecond
	// A refused connection is read a little further: closing on unread bytes
	// sends a reset, which may overtake the reason.
	refusalLinger = 250 * time.Millisecond
)

// For conn.go.
const (
	// closeLinger is how long a closed Conn keeps offering its backlog.
	closeLinger = time.Second
)

// For places.go.
const (
	// A frame waits for a place for at most maxPlaceWait, and only while one has come free within placesStuckAfter.
	// A large frame waits for room for as long as some has come free that lately.
	maxPlaceWait     = 3 * time.Second
	placesStuckAfter = 500 * time.Millisecond
	// longUpload is half of a Go client's default timeout, so that those behind a slow frame have time left.
	longUpload = 7500 * time.Millisecond
)

// For faults.go.
const (
	// faultPoll is how often held traffic looks whether its fault has ended.
	faultPoll = 10 * time.Millisecond
)

// For handshake.go.
const (
	handshakeTimeout = 5 * time.Second
)

// For line.go.
const (
	// A shortLine is usually through within shortWait, so those in it get no notice before that.
	shortLine = 8
	shortWait = 50 * time.Millisecond
)

// For mesh.go.
const (
	// connectTimeout is under TCP's own first retry of a second, so that a fresh
	// dial finds a healed link sooner than the kernel would.
	connectTimeout = 750 * time.Millisecond
	warnEvery      = 5 * time.Second
)

// For narrow.go.
const (
	// A lane is busy once it has sent either amount within busyPeriod.
	busyFrames = 16
	busyBytes  = 64 << 10
	busyPeriod = 500 * time.Millisecond
)

// For notice.go.
const (
	// NoticeEvery is how often a client hears that it is still in line. With one a second, they took
	// a tenth of a recovering cluster's processor time.
	NoticeEvery = 3 * time.Second
	// noticeLasts is how long a dial waits for the next one.
	noticeLasts = 2*NoticeEvery + time.Second
	// longestLine bounds a wait at both ends.
	longestLine = time.Minute
)

// For outlane.go.
const (
	minRedial = 10 * time.Millisecond
	maxRedial = 250 * time.Millisecond
)

// For trail.go.
const (
	// A stream is dense while its frames are less than denseGap apart, on average.
	denseGap = 12 * time.Millisecond
	// trailFor is how long copies wait for a later frame, before they go alone.
	trailFor = 16 * time.Millisecond
	// unhurriedTrailFor takes its place for frames that nobody waits for. A standby sends those about 25 ms apart.
	unhurriedTrailFor = 60 * time.Millisecond
)

// For session.go.
const (
	// laneIdleAfter is how long a lane stays open unused.
	laneIdleAfter = 45 * time.Second
)
