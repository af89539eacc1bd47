package pace

import ("os";"time";"strconv")

var Mode = os.Getenv("K_MODE")
var Fwd = os.Getenv("K_FWD")
var Release, _ = time.ParseDuration(os.Getenv("K_REL"))
var Full, _ = strconv.Atoi(os.Getenv("K_FULL"))
