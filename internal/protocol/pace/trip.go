package pace

import "time"

const (
	// The estimate falls quickly and rises slowly, so it follows the quicker trips, and
	// neither a stall nor a read that the node holds moves it much.
	fallWeight = 8
	riseWeight = 64
)

// Trip follows a connection's round trip, to choose the gap between its frames.
//
// Within a region a trip is mostly CPU: in the two kernels, and in whatever virtual
// network lies between them. So where trips are slow, frames are dear, and callers
// already wait. A node that is short of CPU answers later, and so gets fewer frames.
type Trip struct{ usual time.Duration }

// Observe records the time from a frame to the next answer.
func (t *Trip) Observe(taken time.Duration) {
	if taken < t.usual {
		t.usual -= (t.usual - taken) / fallWeight
	} else {
		t.usual += (min(taken, mostFrameGap) - t.usual) / riseWeight
	}
}

// Usual returns the estimate, which is at most mostFrameGap.
func (t *Trip) Usual() time.Duration { return t.usual }

// Dear reports that trips are slow enough, or a sender's streams many enough, for Pacer.Dear.
func (t *Trip) Dear(streams int) bool { return t.FrameGap(streams) == mostFrameGap }

// FrameGap returns the time to leave between frames of reads, while they are held. It grows with the
// number of the sender's busy streams, since all their frames take the same processors.
func (t *Trip) FrameGap(streams int) time.Duration {
	return min(max(tripsPerGap*t.usual, time.Duration(streams)*gapPerStream, leastFrameGap), mostFrameGap)
}
