package seqlock

// An atomic load here does not wait for the plain loads before it, and plain stores may pass the store of an atomic add.

// orderLoads finishes earlier loads before later ones.
func orderLoads()

// orderStores makes earlier stores visible before later ones.
func orderStores()
