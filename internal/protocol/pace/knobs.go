package pace

import ("os";"time";"strconv")

// Mode changes every ten seconds, on all machines at once.
func Mode() string { return []string{"", "own", "near", "32", "16"}[time.Now().Unix()/10%5] }
func Share(trip time.Duration) time.Duration { if n, _ := strconv.Atoi(Mode()); n > 0 { return trip/time.Duration(n) }; return 0 }
var Release, _ = time.ParseDuration(os.Getenv("K_REL"))
var Full, _ = strconv.Atoi(os.Getenv("K_FULL"))
