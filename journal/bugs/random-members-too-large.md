# A draw of random members was refused, though its reply was small

Status: fixed.

A draw of over a sixteenth of a collection first picked all its members, and any draw kept their values. All that counted against the 4 MiB of a reply.
So `HRANDFIELD key 15` got `TOOLARGE` from a hash of 300 large values, and so did a draw of 70,000 from a set of a million.

Such a draw now chooses as it walks, and keeps a value only if the command returns it. `TestADrawIsLimitedOnlyByWhatItReturns` shows it.
