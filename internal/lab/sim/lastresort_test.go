package sim

import (
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
)

func TestS12AFullThirdDiskLeavesOnceTwoAreEnough(t *testing.T) {
	for _, victim := range []string{"a", "c"} {
		t.Run(victim, func(t *testing.T) {
			tell(t, `
				cluster nodes=4
				put k=old                 => confirmed
				fill-disk f1
				kill `+victim+`
				within 9s f1.member=yes
				remove `+victim+`
				within 2s f1.member=no writable=yes
				advance 100ms
				put k=new                 => confirmed
				during 10s f1.member=no
				free-disk f1
				within 5s f1.member=yes
			`)
		})
	}
}

// The log has 40 MiB, which take 21 s on the link of the only far node.
func TestABacklogThatWritesWaitForIsSentOnce(t *testing.T) {
	story := `
		cluster nodes=3 regions=2 keep=100
		` + strings.Repeat("bulk k => confirmed\n", 40) + `
		advance 10s
		wipe c
		advance 3s
		inlet c 2
		start c
		during 15s writable=no
		within 13s writable=yes
	`
	tell(t, story)
	const treeGetsAhead Seed = 38
	if err := Play(story, treeGetsAhead, traceOutput(t)); err != nil {
		t.Error(err)
	}
}

// Between regions, that lane sends every frame twice.
func TestABacklogDoesNotTakeTheLiveLane(t *testing.T) {
	tell(t, `
		cluster nodes=3 regions=2 keep=100
		`+strings.Repeat("bulk k => confirmed\n", 20)+`
		advance 10s
		wipe c
		drop a,b c Feed
		inlet c 10
		start c
		advance 900ms
		hold-live a,b c
		advance 2400ms
		inlet c 1
		heal a,b c
		within 3s writable=yes
	`)
}

func TestThreeHostsConfirmNoWriteOnTwoDisks(t *testing.T) {
	tellOfUnmetClaim(t, knownbug.Limit(t, "three-hosts-confirm-on-two-disks", unmetClaim), `
		cluster nodes=3
		leave c
		advance 5s
	`, `expect writable=no`, `
		start c
		within 2s size=3 writable=yes
	`)
}
