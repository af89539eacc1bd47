package sim

import "testing"

// In these stories one node's links are slower than those of its neighbours, and stay so.

func TestANodeWithASlowLinkGetsItsSeatBackOnlyOnceItIsQuick(t *testing.T) {
	for name, setUp := range map[string]string{
		"a secondary":   "cluster \n delay * c 200ms \n load 250ms \n within 9s c.member=no \n during 80s c.member=no",
		"a far one":     "cluster nodes=6 regions=2 \n delay * c 200ms \n load 250ms \n within 9s c.member=no \n during 80s c.member=no",
		"the primary":   "cluster \n delay * a 1s \n load 250ms \n within 9s a.member=no \n during 80s a.member=no",
		"an idle shard": "cluster nodes=6 regions=2 \n delay * b 200ms \n advance 70s \n load 250ms \n within 9s b.member=no",
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, setUp+`
				mend
				within 70s members=a,b,c
			`)
		})
	}
}

func TestARecruitWithASlowLinkComesLast(t *testing.T) {
	tell(t, `
		cluster
		delay * f2 100ms
		load 20ms
		advance 11s
		kill c
		within 1s members=a,b,f1 epoch=2
	`)
}

func TestASlowLinkIsNotExchangedForAnother(t *testing.T) {
	tell(t, `
		cluster
		delay * c,f1,f2 100ms
		load 50ms
		during 30s epoch=1
	`)
}

func TestAPrimaryThatLargePacketsDoNotReachIsReplaced(t *testing.T) {
	for _, size := range []string{"nodes=3", "nodes=6", "nodes=30", "nodes=12 regions=3"} {
		t.Run(size, func(t *testing.T) {
			tell(t, `
				cluster `+size+`
				load 50ms
				narrow * a
				within 6s primary!=a writable=yes
				during 5s primary!=a
				expect writable=yes gap<5s
			`)
		})
	}
}

// Each new connection carries a round, which follows entries that never arrive.
func TestAPrimaryWhoseLargePacketsAreLostIsReplaced(t *testing.T) {
	for _, c := range []struct{ size, path, gap string }{
		{"nodes=3", "a *", "5s"},
		{"nodes=6", "a *", "5s"},
		{"nodes=9 regions=3", "a *", "5s"},
		{"nodes=9 regions=3", "us-east us-west,eu-west", "10s"},
	} {
		t.Run(c.size+" "+c.path, func(t *testing.T) {
			tell(t, `
				cluster `+c.size+`
				load 50ms 3000
				advance 1s
				narrow `+c.path+` redials
				within 6s primary!=a
				advance 12s
				expect gap<`+c.gap+`
			`)
		})
	}
}
