package sim

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
)

// The followers witness a swap from other folders, and return to their first ones. Only the machine on
// which they ran from both can tell, and it voids the first folders' notes.
func TestFollowersThatReturnFromOtherMachinesVouchForARestoredStore(t *testing.T) {
	const (
		setUp = `
			cluster
			put k=old                => confirmed
			advance 2s
			kill f1,f2
			backup f1,f2
			wipe f1,f2
			start f1,f2
			advance 3s
			kill a,b
			within 10s primary=c writable=yes
			put k=new                => confirmed
			kill c,f1,f2
			restart-store 1
			rollback-silently f1,f2
		`
		rest = `
			start f1,f2,a,b
			during 15s a,b.member=no
		`
	)
	playSeeds(t, setUp+rest)
	tellOfLoss(t, knownbug.Limit(t, "followers-return-from-other-machines", "epoch 2"), setUp, "rollback-note f1,f2"+rest)
}
