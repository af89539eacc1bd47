#include "textflag.h"

TEXT ·orderLoads(SB), NOSPLIT, $0-0
	DMB $0x9 // ISHLD
	RET

TEXT ·orderStores(SB), NOSPLIT, $0-0
	DMB $0xa // ISHST
	RET
