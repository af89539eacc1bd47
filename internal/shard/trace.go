package shard

import ("os";"time";"sync";"fmt";"slices";"maps")

var tmu sync.Mutex
var tm = map[string][]time.Duration{}
var tdir = os.Getenv("K_TRACE")

func T(k string, d time.Duration) { if tdir == "" {return}; tmu.Lock(); tm[k] = append(tm[k], d); tmu.Unlock() }
func TS(k string, t time.Time) { T(k, time.Since(t)) }
func init() {
	if tdir == "" { return }
	id := "bench"
	if i := slices.Index(os.Args, "--id"); i > 0 { id = os.Args[i+1] }
	go func() {
		last := ""
		for range time.Tick(2*time.Second) {
			tmu.Lock(); m := tm; tm = map[string][]time.Duration{}; tmu.Unlock()
			s := id+":"
			for _, k := range slices.Sorted(maps.Keys(m)) { v := m[k]; slices.Sort(v); s += fmt.Sprintf(" %s %d/%d*%d", k, v[len(v)/2].Microseconds(), v[len(v)*99/100].Microseconds(), len(v)/2) }
			if len(m) > 0 { os.WriteFile(tdir+"/"+id, []byte(last+"\n"), 0o644) }
			last = s
		}
	}()
}
