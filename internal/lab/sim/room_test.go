package sim

import (
	"io"
	"testing"
)

func TestGivingUp(t *testing.T) {
	runs := []play{Random, RollingBack, RollingBack, RollingAroundStops, Forgetting, Forgetting, Reshaping, Remaking, RemakingFromAStaleLayout}
	runRandom(t, func(seed Seed, trace io.Writer) (Summary, error) {
		return runs[int(seed%Seed(len(runs)))](seed|scantRoom, trace)
	})
}

func TestAChildIsFedFromALogWhoseReadsAreSlow(t *testing.T) {
	tell(t, `
		cluster
		put k=old => confirmed
		get f1 k 0s => old
		kill f1
		slow-reads *
		put k=new => confirmed
		put other=v => confirmed
		start f1
		advance 5s
		get f1 k 0s => new
		expect installed=none alarmed=none
	`)
}

func TestARecoveryEndsThoughItsLogsReadsAreSlow(t *testing.T) {
	tell(t, `
		cluster
		put k=old => confirmed
		get f1 k 0s => old
		kill f1
		put k=new => confirmed
		put other=v => confirmed
		advance 5s
		slow-reads *
		crash a b c
		start a b c f1
		within 8s writable=yes
		get a k 0s => new
	`)
}

func TestACopyIsGivenUpOnlyOnceTheShardHasGoneOn(t *testing.T) {
	tell(t, `
		cluster
		put k=old => confirmed
		get f2 k 0s => old
		give-up a,b,c,f2
		advance 3s
		log f2 => k=old
		squeeze-disk f2
		bulk one => confirmed
		bulk two => confirmed
		put k=new => confirmed
		advance 1s
		give-up f2
		advance 3s
		log f2 => !k=old
		free-disk f2
		settle
		get f2 k 0s => new
	`)
}
