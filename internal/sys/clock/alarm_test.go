package clock

import (
	"testing"
	"time"
)

func TestAnAlarmRingsAtItsLastTimeUntilItIsClosed(t *testing.T) {
	for _, alarm := range []Alarm{NewAlarm(), newRuntimeAlarm()} {
		for _, after := range []time.Duration{-time.Second, 0, 5 * time.Millisecond} {
			began := time.Now()
			alarm.Set(time.Hour)
			if alarm.Set(after); !alarm.Wait() || time.Since(began) < after {
				t.Errorf("%T, set to %v, returned after %v", alarm, after, time.Since(began))
			}
		}
		alarm.Set(time.Hour)
		go alarm.Close()
		if alarm.Wait() {
			t.Errorf("%T rang an hour early", alarm)
		}
	}
}
