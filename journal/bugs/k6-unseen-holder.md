# A rebuild did not count a holder that no answering node had heard of

Status: fixed.

**Found by** the journal, which admitted it, and the design review, which showed that its proof of impossibility did not hold.

**How it showed.** A primary went on with a new node while all the others were down. The store and the primary's disk were then lost, and the new node was down. `cascade recover` counted one lost disk, dropped their writes, and could say "without loss".

**Cause.** It counted only the nodes in a layout, a saved config or an intent. By S10 a new node takes part only after a swap has named it as a witness, and an old node must save that swap's intent. But the intent did not say who the new witnesses were, so an old node that missed the layout knew nothing of them.

**Fix.** Such an intent carries a roster of the holders and their layout's version, and the swap stores just those. A node keeps its newest roster across epochs. If that is from a later layout than the rebuild's, the nodes in it count too.

Adding them to the intent's own nodes was simpler. But the next epoch replaces those, and a swap after a restart of the store would have waited for every new witness.

**Cost.** A list of names in version 3's claims and depositions, and in the `intents` file. A node of an earlier release saves no roster, so until all are upgraded a rebuild [asks for `--accept-loss`](holder-that-old-nodes-forget.md). An accepted loss needs no witnesses, so nodes that were down throughout know nothing of the new nodes that it promoted. [That case](holder-that-no-roster-names.md) now needs an operator's word, and [a false one](false-word-of-no-other-nodes.md) still loses writes.

**Test.** `TestAMemberThatNoLayoutHasIsWaitedFor`, on real processes, and `TestAHolderThatOnlyAnIntentNamesIsWaitedFor`.
