package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
)

// Nobody hears of a's swap.
const unheardSwap = `
	cluster nodes=7
	cut-store c f1 f2
	store parks
	cut c,f1,f2 a,b,f3,f4
	within 5s parked=yes
	mute-store a b f3 f4
	store up
	within 5s epoch=2
`

// c wins the same epoch behind a cut.
const storedRival = `
	cut-store a b f3 f4
	mend-store c f1 f2
	advance 15s
	put k=v                  => confirmed
	cut-store c f1 f2
`

// The store then restarts with a's swap, and only a's side reaches it.
func TestASwapThatNobodyHeardOfDoesNotTakeEffectAfterItsRival(t *testing.T) {
	for name, dropped := range map[string]string{
		"only a dead leader had logged it":       "rewind-store 1",
		"it was stored, and the store went back": "restart-store 1\nadvance 1s",
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, unheardSwap+dropped+storedRival+`
				revive-swap
				mend-store a b f3 f4
				advance 10s
			`)
		})
	}
}

func TestReviving(t *testing.T) { runRandom(t, Reviving) }

// The store shows the first swap to the rival's nodes too, after they have lost their memory.
func TestS20ARivalIsRecognizedFromItsLog(t *testing.T) {
	tell(t, unheardSwap+"rewind-store 1"+storedRival+`
		crash *
		revive-swap
		mend
		start *
		within 3s store=lost
	`)
}

// In a large group the old primary may stay away, so nobody can swap its config again.
func TestS20APrimaryRevealsItsConfigAfterAPowerLoss(t *testing.T) {
	tell(t, `
		cluster nodes=15
		crash a
		within 3s primary!=a writable=yes
		put k=v                  => confirmed
		crash *
		restart-store
		expect store=hiding
		start b c f1 f2 f3 f4 f5 f6 f7 f8 f9 f10 f11 f12
		within 10s writable=yes store=sound
		get primary k 0s         => v
	`)
}

func TestS20ACommitRevealsTheConfigOfADeadPrimary(t *testing.T) {
	tell(t, `
		cluster nodes=7
		crash a
		within 3s primary=b writable=yes
		store down
		put k=v                  => confirmed
		advance 5s
		crash b
		store up
		restart-store
		expect store=hiding
		within 5s primary!=b writable=yes store=sound
		get primary k 0s         => v
	`)
}

func TestS20ASettledConfigIsNeverHidden(t *testing.T) {
	tell(t, `
		cluster
		crash a
		within 3s primary!=a writable=yes
		advance 1100ms
		restart-store
		expect store=sound
	`)
}

// c has adopted the config, so it cannot vouch for the replaced one. But nothing shows that b has led in it.
func TestS20TheNodesRevealAConfigThatOnlyItsPrimaryHasMissed(t *testing.T) {
	tell(t, `
		cluster
		store parks
		isolate a
		within 5s parked=yes
		mute-store b
		drop * b Announce
		store up
		within 1s epoch=2 c.config=current b.config=old
		restart-store
		expect store=hiding
		mend
		mend-store b
		within 10s writable=yes store=sound
	`)
}

// The config may have taken effect, and with the setting a swap waits for no vouches.
func TestS20ATrustOfAllDisksRevealsAHiddenConfig(t *testing.T) {
	tell(t, `
		cluster nodes=7
		crash a
		within 3s primary=b writable=yes
		put k=v                  => confirmed
		crash *
		restart-store
		start a c
		cut-store c
		advance 5s
		expect store=hiding
		restores never
		within 5s store=sound
		start *
		mend-store c
		within 10s writable=yes
		get primary k 0s         => v
	`)
}

// The power fails at each moment of a failover, and every machine returns.
func TestS20NoMomentOfAFailoverLeavesAConfigHidden(t *testing.T) {
	for after := time.Duration(0); after < 20*time.Millisecond; after += 500 * time.Microsecond {
		t.Run(after.String(), func(t *testing.T) {
			tell(t, fmt.Sprintf(`
			cluster
			load 10ms
			kill a
			advance %v
			crash *
			restart-store
			start *
			within 10s writable=yes store=sound
		`, after))
		})
	}
}

// The revived config has excused the only nodes that still know of its rival.
func TestS20TheWitnessesOfTheReplacedConfigMustAssent(t *testing.T) {
	excusing := strings.Replace(unheardSwap, "store parks", "backup c \n store parks \n excuse f1,f2", 1)
	tell(t, excusing+"rewind-store 1"+storedRival+`
		crash *
		rollback-silently c
		revive-swap
		mend
		start a b c f3 f4
		during 20s store=hiding
		start f1 f2
		within 3s store=lost
	`)
}

// A group of 15 may do without three witnesses, but not if the others that knew of the rival have been emptied.
func TestS20AnEmptiedWitnessDoesNotSpeakForASilentOne(t *testing.T) {
	const first, second = "a,b,f7,f8,f9,f10,f11,f12", "c,f1,f2,f3,f4,f5,f6"
	tell(t, `
		cluster nodes=15
		cut-store `+second+`
		store parks
		cut `+first+` `+second+`
		within 5s parked=yes
		mute-store `+first+`
		store up
		within 5s epoch=2
		rewind-store 1
		cut-store `+first+`
		mend-store `+second+`
		within 15s members=c,f5,f6 writable=yes
		put k=v                  => confirmed
		crash `+second+`
		wipe c f1 f2 f3
		revive-swap
		mend
		start c f1 f2 f3
		during 20s store=hiding
	`)
}

// Nobody who is left can show that b's config has taken effect, and the replaced one has lost two members.
func TestAShardOutlivesTwoPrimariesAndARestartOfTheStore(t *testing.T) {
	const setUp = `cluster nodes=7
		drop b * Append Feed
		crash a
		within 3s epoch=2 c.config=current
		store down
		crash b
		mend
		store up
		restart-store`
	tellOfWait(t, knownbug.Always(t, "hidden-config-waits-for-dead-members", unmetClaim), setUp,
		"within 10s primary!=b writable=yes", "advance 10s \n start a b \n within 10s writable=yes generation=0")
}

// The store is down before b has settled its config, and for so long that every log drops that config's first entry.
func TestS20ASavedFirstEntryRevealsAConfigThatTheLogsHaveDropped(t *testing.T) {
	const begin = `cluster nodes=7
		restart-store # The simulated nodes save their seats from here on.
		advance 3s
		trim-log *
		crash a
		within 3s primary=b writable=yes
		store down
		load 10ms
		advance 20s
		crash b
	`
	for name, faults := range map[string]string{"all others run on": "", "they restart": "kill c f1 f2 f3 f4 \n start c f1 f2 f3 f4"} {
		t.Run(name, func(t *testing.T) {
			tell(t, begin+faults+"\n store up \n restart-store \n within 10s primary!=b writable=yes generation=0")
		})
	}
}
