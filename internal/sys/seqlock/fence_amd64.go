package seqlock

// This processor keeps loads in order, and the atomic add of Begin is a full fence. Go's compiler moves no access across an atomic one.

func orderLoads() {}

func orderStores() {}
