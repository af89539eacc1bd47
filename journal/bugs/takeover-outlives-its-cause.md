# A takeover was sent after its primary had come back

Status: fixed.

A story of the simulator cut a primary off for a moment, while the witnesses' answers were delayed. The secondary's swap went out when those arrived, and deposed a primary that was answering again.

A proposal that waited for its witnesses stayed due for a second, whatever happened meanwhile. It is now withdrawn when the suspicion ends, which costs nothing.

`TestATakeoverThatWaitsForItsWitnessesEndsWithItsCause` shows it.
