# Clients of a region that is cut from the members take up to 40 s to find a region that is not

Status: fixed.

**Found by** the tester of clients.

**How it showed.** Europe was cut from America, which had the sync set, while Asia reached both. Every European writer had a gap of 12 to over 42 s.

**Cause.** The search tried one other region, which was the nearest and as cut off, and then the members. After that it drew one holder at random every 12 s.

**Fix.** A forwarder that hears no member asks a follower in each other region, and names the nearest one that has just heard from the primary. Its clients try that one first. Their later draws prefer a region that they have not tried.

**Cost.** While the members are silent, each forwarder keeps a connection to every other region, and at most eight. It opens one of them anew about every 2 s.

**Test.** `TestAWriteGoesThroughAThirdRegion`.
