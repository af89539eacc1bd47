package sim

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
)

func TestP5OutlastsAProposerThatDiesBeforeItsSwap(t *testing.T) {
	tellOfWait(t, knownbug.Always(t, "k22-proposer-dies-before-its-swap", unmetClaim), `
		cluster nodes=6
		store down
		kill a
		advance 1s
		crash *
		restart-store
		store up
		start a c f1 f2 f3
	`, `
		within 10s writable=yes
	`, `
		advance 10s
		start b
		within 10s writable=yes
	`)
}

func TestP5NeedsOnlyOneMemberAndTwoFollowers(t *testing.T) {
	tellOfWait(t, knownbug.Always(t, "k39-lone-member", unmetClaim), `
		cluster nodes=8
		kill a b f1 f2 f3
	`, `
		within 10s writable=yes
	`, `
		advance 10s
		start f1
		within 10s writable=yes
	`)
}

func TestP5OutlastsFourHungDisksOfSix(t *testing.T) {
	tellOfBug(t, "k39-lone-member", `
		cluster nodes=6
		load 50ms
		fsync a,b,f1,f2 1h
		advance 11s
	`, `
		expect gap<10s
	`, `
		crash f1
		fsync f1 1ms
		start f1
		within 10s writable=yes
	`)
}

func TestP5OutlastsTwoMembersThatDieAsTheStoreRestarts(t *testing.T) {
	tellOfWait(t, knownbug.Always(t, "k39-lone-member", unmetClaim), `
		cluster
		crash a b
		restart-store
	`, `
		within 10s writable=yes
	`, `
		advance 10s
		start a b
		within 10s writable=yes
	`)
}
