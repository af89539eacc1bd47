package route

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// offerWrites gives a flood a write in each millisecond, and returns how many it lets through.
// Each is confirmed at once, as if it had taken excess. Zero leaves them unanswered.
func offerWrites(f *flood, now *shard.Instant, length, excess time.Duration) (sent int) {
	for end := now.Add(length); *now < end; *now = now.Add(time.Millisecond) {
		if f.sheds(*now) {
			continue
		}
		if sent++; excess > 0 {
			f.confirmed(excess, *now)
		}
	}
	return sent
}

func TestAClientGoesOnSheddingWhileItsForwarderIsSilentOrSlow(t *testing.T) {
	for _, excess := range []time.Duration{0, 2 * keptQueue} {
		f, now := new(flood), shard.Instant(time.Hour)
		f.refused(ErrFlood, now)
		if sent := offerWrites(f, &now, limitLife, excess); sent > 30 {
			t.Errorf("with an excess of %v, it sent %d writes", excess, sent)
		}
		offerWrites(f, &now, time.Second, excess)
		if sent := offerWrites(f, &now, time.Second, excess); sent != 1000 {
			t.Errorf("with an excess of %v, it sent only %d writes long after the last refusal", excess, sent)
		}
	}
}

func TestPromptConfirmationsEndAClientsShedding(t *testing.T) {
	f, now := new(flood), shard.Instant(time.Hour)
	f.refused(ErrFlood, now)
	if sent := offerWrites(f, &now, time.Second, time.Millisecond); sent != 1000 {
		t.Errorf("it sent %d writes", sent)
	}
}
