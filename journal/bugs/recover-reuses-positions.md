# `recover` let new writes take the positions of lost ones

Status: fixed.

**Found by** an audit of the manual, which admitted it. `cascade recover` let a lone restarted member go on in its old generation. If its disk had been restored, an old version or feed position could then match another write.

**Fix.** [That path is deleted](../whole-disks.md#the-operators-way), so every recovery by an operator starts a generation.

**Cost.** The shard's other copies are installed afresh.

**Test.** `TestRecoverLetsALoneMemberGoOnAtNewPositions`.
