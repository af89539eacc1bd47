//go:build !linux

package clock

// NewAlarm returns an Alarm that is not set.
func NewAlarm() Alarm { return newRuntimeAlarm() }
