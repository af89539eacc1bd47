package sim

import "testing"

func TestRepeatedPausesOfSeveralMachinesShortenNoLife(t *testing.T) {
	t.Parallel()
	const seed Seed = 1535596096
	if _, err := Random(seed, traceOutput(t)); err != nil {
		t.Error(err)
	}
}

// After a short pause of the primary, only c answers, and its earlier answers cannot show that pause.
func TestW3AnAnswerFromBeforeAPauseShortensNoLife(t *testing.T) {
	for name, pause := range map[string]string{
		"the primary's wall clock is wrong, and c was paused": `
			wall a -6s
			advance 2s
			freeze a,c
			advance 1s
			resume a
			advance 200ms
			hold b a
			freeze a
			advance 300ms
			resume a,c
			advance 50ms`,
		"both of the primary's clocks stop, and c was slow to reach": `
			advance 2s
			delay a c 400ms
			advance 20s
			hold b a
			freeze a
			delay a c 0s
			advance 300ms
			wall a -300ms
			resume a
			advance 200ms`,
	} {
		t.Run(name, func(t *testing.T) {
			setUp := "cluster nodes=3\nstore parks" + pause
			const write = `
				lend k=v
				advance 50ms
				mend
				advance 500ms
				retry k=v => confirmed`
			tell(t, setUp+"\nmend\nadvance 2s"+write) // Once b has answered again, the life is whole.
			for seed := range Seed(25) {
				if err := Play(setUp+write, seed+1, traceOutput(t)); err != nil {
					t.Error(err)
				}
			}
		})
	}
}
