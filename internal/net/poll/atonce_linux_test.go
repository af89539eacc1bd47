package poll

import "testing"

func TestWorkThatIsStuckOnTheLoopHoldsUpNoOtherSocketForGood(t *testing.T) {
	stuck, release := make(chan struct{}), make(chan struct{})
	for range 2 { // The second time it is the replacement that is stuck.
		slow, slowClient := pair(t)
		slow.AllowAtOnce(func() {
			stuck <- struct{}{}
			<-release
		})
		other, otherClient := pair(t)
		served := make(chan struct{})
		if !slow.Park(func() { t.Error("a worker was woken"); stuck <- struct{}{} }) || !other.Park(func() { close(served) }) {
			t.Fatal("an idle socket was not parked")
		}
		_, err := slowClient.Write([]byte{1})
		must(t, err)
		<-stuck
		_, err = otherClient.Write([]byte{1})
		must(t, err)
		<-served
	}
	close(release)
}
