package control

import (
	"testing"
	"time"
)

func TestAMemberWhoseHypervisorTellsOfAResumeHasRestarted(t *testing.T) {
	r := newResumption(newDebts())
	if r.compare(time.Now(), time.Time{}) {
		t.Error("a member that ran on counted as restarted")
	}
	if r.resumes--; !r.compare(time.Now(), time.Time{}) {
		t.Error("a resume that no clock shows did not count")
	}
}
