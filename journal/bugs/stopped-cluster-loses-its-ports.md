# A stopped test cluster lost its ports to another

Status: fixed.

**Found by** CI, where `TestACopiedClusterIsAdopted` failed once with "another cluster holds the ports".

**Cause.** A cluster's folder remembers its ports, but `Stop` gave up the claim on them. A cluster of another test drew the same block before the copy was started. Two more tests had the same gap.

**Fix.** The program keeps a stopped cluster's claim for as long as the folder exists, and hands it to the next start of that folder or of a copy.
Moving to free ports would not do, since control members know each other by address. A hold that each test takes would be forgotten by the next test.

**Cost.** One listener for each block of a stopped cluster.

**Test.** `TestAStoppedClusterKeepsItsPortsWhileItsFolderExists`.
