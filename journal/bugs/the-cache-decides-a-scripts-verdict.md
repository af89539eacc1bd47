# The cache decided whether a script was too large

Status: fixed.

**Found by** the tester of the fixes to scripts.

**How it showed.** A script of 60 KB close to the limit of work got `TOOLARGE`, and then passed twice.

**Cause.** Compiling was charged only when the node's cache missed.

**Fix.** A request with a whole budget pays once for each of its sources, cached or not. Charging each call would have refused a transaction of a few hundred of BullMQ's scripts. A first try pays only for a miss, since it comes again if it stops.

**Test.** `TestAScriptCostsTheSameWhetherOrNotItIsCached`.

**Cost.** A long script has about 12 visits less for each KB of its source, of 100,000.
