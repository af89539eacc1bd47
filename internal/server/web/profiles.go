package web

import (
	"net/http"
	"net/http/pprof"
	"runtime"

	"github.com/cascade-kv/cascade/internal/net/auth"
)

// sampledLockWaits is how many waits for a lock pass for each that the mutex profile records.
const sampledLockWaits = 100

// handleProfiles serves Go's profiles. It leaves out the command line, which may hold secrets.
func handleProfiles(mux *http.ServeMux) {
	runtime.SetMutexProfileFraction(sampledLockWaits)
	mux.HandleFunc("GET "+auth.ProfilesPath, pprof.Index)
	mux.HandleFunc("GET "+auth.ProfilesPath+"profile", pprof.Profile)
	mux.HandleFunc("GET "+auth.ProfilesPath+"trace", pprof.Trace)
}
